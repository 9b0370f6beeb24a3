# A move dropped advice, and `mremap` then failed

## How it showed
A model reviewing the code got EFAULT for an arena whose pieces all had `MADV_RANDOM`, `MADV_SEQUENTIAL` or a lock.

## Cause
A move did not bring back the flags `rr`, `sr` and `mg`, and added `lf` to a lock. The code that closes seams took each difference for the program's own.

## Fix
The first two are traits of a mapping now, and `mg` and `lf` count as incidental. Carrying `mg` too [hung the move](mergeable-hangs-move.md). Both lists stand together in `image/src/memory.rs`.

## Test
`tests/cases/advised-neighbours`, which fails at b1890f55.

## Cost
One more call in a move for each such mapping. Neighbours of which only one was locked with `MLOCK_ONFAULT` can now be remapped as one, where natively that fails; see `tests/programs/regressions/neighbours-joined-by-move.c` for that kind.
