# A guest arrives long after a drain

Found by a model running `tests/outside/run --weather routine`, whose check of M1 failed. 1505b09d has it too. Still open.

## How it shows
A process of 120 MB is on its way to a host over 100 Mbit/s when root drains that. It arrives 10 s later, though "none come until `roam undrain`".
So an operator who finds no guest after a drain, and then pulls the plug or revokes the node, can lose one.

## Cause
By reading: a drain refuses new room, but only the last call of `--shutdown` calls off the moves that have theirs (`Evacuation::watch_moves`).

## Test
`tests/cases/arrival-after-drain`, which is expected to fail.
