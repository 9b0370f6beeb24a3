# Mergeable memory hangs a move

Found by a model trying to break the fix of [advised-neighbours](advised-neighbours.md).

## How it showed
A process that has given `MADV_MERGEABLE`, or `PR_SET_MEMORY_MERGE`, stands still from its first move on, and `roam move` does not return. With `MADV_RANDOM`, or at b1890f55, it moves.

## Cause
By reading: d7dee05a has the arrival's script give that advice again in the body. `MADVISE` in `abi/src/table/memory.rs` does not let a body make that call, so it waits for the runner, which waits for the script.

## Fix
`mg` is no trait, and counts as incidental. The first fix had wrongly assumed that a body may give that advice. A move drops it, as it always did, which costs only the merging.

## Test
`tests/cases/mergeable-hangs-move`.
