# A CPU timer does not count the time that moves take

**Open.**

## How it shows
Over 300 calls under `--shuffle 0`, the CPU clock counted 279 ms and `ITIMER_PROF` 92. So such a timer comes late by that clock, and never early.

## Cause
A move uses the process's own threads, and so about a millisecond of its CPU time. [The timers stand still](bug-timer-runs-ahead.md) from the capture until the process runs again.

## Why it is not mended
No fix has been written. Natively a process that sleeps uses no time, so no such timer can end its sleep. One that counted moves would, and an earlier form of the timers [did](bug-timer-runs-ahead.md#fix).
The exact cure is to take the moves' time off every CPU clock and account, on both sides and in the parent's, without any of them ever falling.

## Test
`tests/cases/timer-behind-moves`, which is expected to fail.
