# A CPU timer that was set to the longest time expired at a move

## How it showed
A process that had set `ITIMER_VIRTUAL` to `LONG_MAX` seconds died of SIGVTALRM as it left home. It was found in an attack on [timer-runs-ahead](timer-runs-ahead.md).

## Cause
Linux cuts the time to 2⁶³ ns and then adds a tick, so for the first tick it reports a negative time left. Its own timer is unsigned, and does not mind. The runner took that for overdue.

## Fix
A negative reading is taken for the longest time (`from_setting` in `image/src/cpu_timers.rs`).

## Test
`tests/programs/regressions/endless-cpu-timer.c`.

## Cost
None.

## Attacks
The change was reviewed, which found nothing. No further program was written for it.
