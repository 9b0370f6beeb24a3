# A process could not come home to a file that had shrunk

## How it showed
A process changed a private mapping, and then truncated that file, as `np.load(mmap_mode="c")` and `np.save` do. It hung for ever, and left the file empty.

## Cause
A change to a mapped file brings the process home. Its changed pages could not be written past the end of the file, and a failed return was tried again without end.

## Fix
Linux discards such pages, so the return now drops exactly those that lie past the end (`MappedCopies::truncated`). Any other failed write still fails the return.

A return that has failed five times in a row and for 20 s ends the process by SIGPWR, with both reasons on record (`moving/retries.rs`). A wait is no failure: for a thread
in a call that cannot be interrupted, for home's clock, or for the server of a mapped file.

For a file that is long again before the return, see [regrown-map](regrown-map.md).

## Test
`tests/programs/regressions/truncated-map.c`, `rewritten-input` and `impossible-return`.

## Cost
A process whose return would have worked after more than 20 s of errors is lost, or after five minutes if the network is to blame.

## Attacks
SQLite with mapped databases, `dlopen` of a library that is rewritten in place, and private mappings of files that shrink and grow gave native results on disk, tmpfs and overlayfs: away, under `--shuffle` and under `--recover`.

A host that refused new connections for 25 s, while the link lived, cost a process that had to come home. It used to live. Timeouts and refused or unreachable connections now get five minutes
(a unit test in `retries.rs`; the 25 s were repeated by hand with `nft`).

A file that was mapped over a changed mapping could make a return fail: see [replaced-mapping](replaced-mapping.md).
