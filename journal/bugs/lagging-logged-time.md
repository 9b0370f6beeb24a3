# Under `--recover`, `time()` still turned to the next second 20 ms late

## How it showed
As in [lagging-time](lagging-time.md).

## Cause
That fix sends the call home while the second is in doubt, and was left out for a body with a log. A replay may drop a reading of the time that nobody asks for, but never a call that went home.
So threads that read the time in another order would have cost the recovery.

## Fix
Such a call waits on the host until the lower bound of the coarse clock is in the same second as the fine clock. It is then answered and logged as any other reading. A signal or a move takes the thread out of the wait as if it had not begun.

## Test
`tests/programs/regressions/lagging-time.c`.

## Cost
Under `--recover`, a `time()` in the first six ticks of a second (24 ms at 250 Hz) waits for the rest of those, or for the next message from home. That is 2.4% of the time of a thread that calls it all the time.

## Attacks
Three threads compared `time()` with each other's readings and with the fine clock across three seconds, under a signal every 3 ms. It never ran backward or ahead, and nothing hung. Twice their host crashed at the turn of a second, and both times they were recovered.
