# `killpg` misses a held worker that makes its own group

Found by a model testing real programs, at 06973583. 1505b09d has it too. Still open; no fix has been tried.

## How it shows
A launcher forks workers that begin with `setsid`, so that it can end each together with its children. At a time limit of 3 s it calls `killpg` for each, and gets ESRCH for those that are held.
Launchers take that to mean that the worker has ended. The workers then run with nobody to end them, and a `join` waits for them. That breaks B6 and B13.

## Cause
A worker is held at its birth, before its `setsid`, and the group does not exist until its first turn. Turns begin after a second and are rationed. No signal reaches the worker, so nothing makes it
catch up. [detached-worker-dies](detached-worker-dies.md) is the other side of the same delay.

## Test
`tests/cases/killpg-misses-held-worker`, which is expected to fail. It failed 8 of 8 runs, with 27 to 33 of 40 groups missing, and 2 of 2 at 1505b09d. It passed 2 of 2 with `CONTROL=1`, which leaves roam out.
