# A return fails for good if a mapped file is sparse and its tmpfs is full

Found by a model testing the core.

## How it showed
A guest makes its private mapping of a sparse file on tmpfs writable and changes it. The tmpfs then fills up, and the guest makes a call that needs home. After 20 s it ends by SIGPWR: "it had to come home [...] and could not: Input/output error".

It failed 3 runs of 3. It is right without roam, at home, and away while the tmpfs has room; the case checks all three. On ext4 it is right too. A mapping that was writable from the start met the same end once, under `--recover`, and that did not repeat.

## Cause
By reading: a return writes the changed pages into the deputy's mapping, which first faults in the file's own page. For a hole on tmpfs that takes room. Natively the store would have taken it while there was some. No canary has, since home is not told of the `mprotect`. `moving/retries.rs` gives up after 20 s.

## Fix
That of [sparse-map-fills-tmpfs](sparse-map-fills-tmpfs.md): the process does not leave with such a mapping.

## Test
`tests/cases/return-to-full-tmpfs`. It maps the file after its move, and in another run before it, where a refusal for that reason is right.

## Cost
The same.
