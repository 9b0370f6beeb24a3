# A CPU timer hardly ever expired under `--shuffle 0`

## How it showed
A program that computed for a millisecond or so between calls got 2 signals from a timer of 5 ms in 2,000 calls. `tests/programs/regressions/cpu-timer-sender.c` took from 5 to 11 s for the same reason, and passed only because its process now and then stayed longer.

## Cause
Linux adds a tick to whatever a timer is set to, so the least that a move can restore is a tick and a microsecond. That takes two ticks on one node. After one tick a microsecond was left, and the next move added the tick again.

## Fix
A timer that comes home with a microsecond left expires there at once, and a periodic one begins its next period (`image/src/cpu_timers.rs`). Its program has used the whole time that it asked for by then.

A first attempt did that when the process left home. It changed nothing, since such a process does not compute at home.

## Test
`tests/programs/regressions/starved-cpu-timer.c`, which passed ten times in ten.

## Cost
None that was measured.

## Since
This fix has been replaced by [timers that follow the exact clock](timer-runs-ahead.md), which also mend the two rates below.

## Attacks
A second reader ran these once each natively, with `--on` and with `--shuffle 0`. The first two were tried with both timers, the others with `ITIMER_VIRTUAL`.
- Twelve single expiries of 12 ms. Each came exactly once. Under `--shuffle 0` none was early, and they came after 14 to 83 ms of CPU time. With `--on` some were up to a tick early, as they were natively.
- A period of 10 ms, which is then cancelled, and 40 timers of a microsecond that are cancelled at once or a little later. No signal came after a cancellation.
- A timer whose signal has the default action, which killed the process, and one whose signal is blocked, which came once when it was unblocked.
- A timer that one thread runs down while the first sleeps. The sleeper got no signal and no `EINTR`.

So the fix made no timer expire early, twice or not at all. But two rates are off:
- Under `--shuffle 0` the periodic timers gave 11 signals for 31 periods, and 8 for 33. Ticks that are added by moves are never made up for. Under `--shuffle 20` it was 126 for 134.
- **On a host, a timer runs ahead of the process's CPU clock**, even in a process that neither moves nor makes calls. A period of 10 ms gave 10 to 19% too many signals in 14 runs of 14, and 7 to 13% in 6 runs before this fix. Natively it was within 3% in runs of that length.
  This is open and has no test. The signals nearly kept pace with the wall clock, while the guest got some 85% of a core. Linux charges these timers by whole ticks, so the guest may be losing its time between ticks. That was not confirmed.
