# A writer meets only the stand-in at a job's first move

Found by a model that was trying to break [the stand-in at named pipes](evacuated-in-fifo-open.md).

## How it showed
A writer comes and goes just as the keeper starts the stand-in's thread, and the reader closes the pipe. A second writer's open with `O_NONBLOCK` then succeeds. The case aims at that instant, and met it with its first job in 3 runs of 3. At 8b984cf8, none of 108 jobs showed it.

## Cause
By reading: an open that began before its job spread makes no stop at its exit. If it ends between `PipeWait::of` and the keeper's open, the stand-in waits for nobody until it is reviewed after the halt.

## Fix
A move that can be refused starts no stand-in any more. It looks for waits, and is refused if there is one. A wait that begins after that look is simply taken back: a writer that had met it would have ended it.

`tests/cases/stand-in-at-first-move` passed before this too, once the refusal was back, so the last window is closed only by reading.

## What is left
A reader that leaves home for lack of memory still gets a stand-in, after 100 ms of quiet at its pipe. `tests/cases/recalled-at-queue` stands for all that a stand-in gets wrong.
