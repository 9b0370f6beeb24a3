# A large guest is killed for MAP_POPULATE or mprotect of a file

Found by a model trying to break the fix.

## How it showed
A guest of 500 MB, whose home has 300 MB, maps a file of two pages privately and writably with `MAP_POPULATE`, or adds `PROT_EXEC` to such a mapping. It ends by SIGKILL, in 3 runs of 3 for each. With a plain mapping it runs to its end, and so do all three at b1890f55 (3 of 3).

## Cause
Since 65d2f76e both calls bring the process home (`MMAP` in `abi/src/table/memory.rs`, and `on_protect`), even where the mount is not `noexec` and the file never changes. Neither needs its memory at home: the deputy could try the `mprotect`, and the host could populate the copy.

## Fix
The body populates its copy when the deputy's `mmap` has been answered, in steps if it is large. A move before that answer withdraws the call, so the moment that [the first fix](populated-map-changes.md) feared does no harm. For `mprotect` the keeper looks whether the deputy's mappings may be executed, and brings the process home only if one may not.

Considered and left: to have the deputy make the `mprotect`. It lacks the anonymous parts of a range, and a withdrawn call would leave it changed.

What remains: a guest still comes home if the `mprotect` is to fail or is of shared memory, or if it also makes pages writable where home's limits may differ. One that does not fit then dies, as in `needed-home-too-small`.

## Cost
Such an `mmap` is never deferred. Such an `mprotect` takes a trip to the keeper, which reads the deputy's `smaps`.

## Test
`tests/cases/populated-map-kills`, and `populated-map-replayed` for a large copy and a replay.

A copy that is cut short [needs no return either](moved-in-populate.md), except under `--recover`.
