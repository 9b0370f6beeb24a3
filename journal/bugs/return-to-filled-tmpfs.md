# A guest cannot come home to a roomy tmpfs that has filled

Found by a model trying to break the fix of [return-to-full-tmpfs](return-to-full-tmpfs.md).

## How it showed
The same program on a tmpfs of 1,200 MB ends by SIGPWR: it "had to come home [...] and could not: Input/output error". It is right natively, at home, and away while there is room.

## Cause
`grows_by_faults` keeps a process at home only if room is short when its file is copied.

## Test
`tests/cases/return-to-filled-tmpfs`. Open.

## A failed attempt
Sparse files of over 64 KB were refused on every tmpfs, and the holes of smaller ones filled. This case then passed 3 runs of 3, but the reader in `still-stored-from-outside`, with 1 MB in `/dev/shm`, stayed at home.
Filling larger files was rejected, since a mapping that is only read would take room that it natively does not. Not tried: telling home of the `mprotect`, or returning such pages as anonymous memory.
