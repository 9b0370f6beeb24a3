# A private mapping of a sparse file fills its tmpfs

Found by a model testing the core.

## How it showed
A guest maps a sparse file of 32 MB, privately and writable, on a tmpfs of 16 MB. That fills the tmpfs: its next write there fails, and its first store to the mapping's last page kills it by SIGBUS. With a file of 6 MB on a tmpfs of 8 MB, `st_blocks` went from 8 to 12,288, and an output of 4 MB was cut to 2 MB.

It failed 3 runs of 3. It is right without roam, at home, and away with a file of 1 MB; the case checks all three. On ext4 it is right too.

## Cause
By reading: `Canary::new` (`os/src/canary.rs`) writes a mark to every page of the keeper's own mapping. On tmpfs each such fault allocates the file's page, which stays allocated even if the canary fails.

## Fix
No host gets a copy of a file that has holes on a tmpfs that is short of room, since natively even a load takes room there. Refusing them on every tmpfs kept `changing_files` at home, as it would any program with a small scratch file. Leaving the holes unmarked was rejected: that leads to [return-to-full-tmpfs](return-to-full-tmpfs.md).

## Test
`tests/cases/sparse-map-fills-tmpfs`.

## Cost
A process that maps such a file privately stays at home. On a roomy tmpfs the holes are still filled, and one that fills up later can still cost a return.

`tests/cases/sparse-map-takes-room` shows what is still open: a file takes 32 MB, where natively it takes 4 kB.
