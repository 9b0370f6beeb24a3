# On a host, a CPU timer runs ahead of the CPU clock

**Open.**

## How it shows
A periodic `ITIMER_VIRTUAL` gave 7 to 19% more signals on a host than the process's CPU clock allowed. Natively the two agree within 3%.

## Cause
Not known. Linux charges such timers by whole ticks, and a guest may often be running at a tick that it has not had to itself.

## What was tried
Nothing yet. It was found in an attack on [starved-cpu-timer](bug-starved-cpu-timer.md), and is older than that fix.

## Test
`tests/cases/timer-runs-ahead`, which is expected to fail.
