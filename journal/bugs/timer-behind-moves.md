# A CPU timer does not count the time that moves take

What follows is the earlier state: see [cause-late-timer-signals](../cause-late-timer-signals.md).

**Open.**

## How it shows
Over 300 calls under `--shuffle 0`, the CPU clock counted 279 ms and `ITIMER_PROF` 92. So such a timer comes late by that clock, and never early.

## Cause
A move uses the process's own threads, and so about a millisecond of its CPU time. [The timers stand still](timer-runs-ahead.md) from the capture until the process runs again.

## Why it is not mended
An attempt made the timer count the moves: a new body's timers ran from its birth, and a return took the deputy's time off `ITIMER_PROF`. The case passed 4 times in 5, with the timer between 31 ms behind the clock and 22 ms ahead of it.
So the timer could now come early, which is worse, and the attempt was left out. Natively a process that sleeps uses no time, so no such timer can end its sleep. One that counts moves would, and an earlier form of the timers [did](timer-runs-ahead.md#fix).

The exact cure is to take the moves' time off every CPU clock and account, on both sides and in the parent's, without any of them ever falling. That has not been written.

## Test
`tests/cases/timer-behind-moves`, which is expected to fail.
