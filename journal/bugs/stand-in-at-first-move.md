# A writer meets only the stand-in at a job's first move

Found by a model that was trying to break [the stand-in at named pipes](evacuated-in-fifo-open.md).

## How it showed
A writer comes and goes just as the keeper starts the stand-in's thread, and the reader closes the pipe. A second writer's open with `O_NONBLOCK` then succeeds. The case aims at that instant, and met it with its first job in 3 runs of 3. At 8b984cf8, none of 108 jobs showed it.

## Cause
By reading: an open that began before its job spread makes no stop at its exit. If it ends between `PipeWait::of` and the keeper's open, the stand-in waits for nobody until it is reviewed after the halt.

## State
Narrowed: the move is refused again if the wait has begun by then, and the case passed its one run of 76 jobs. `tests/cases/stand-in-at-first-move` shows it, and is expected to fail.
