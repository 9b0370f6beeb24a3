# A deadline on a CPU clock was late by the time spent away

## How it showed
After 3 s away, a timer for half a second after a reading of the CPU clock fired after 3.5 s.

## Cause
The home kernel keeps such timers, and its clock lacks the time away.

## Fix
The job's filter stops `timer_settime` with `TIMER_ABSTIME`, and `clock_nanosleep` on a CPU clock. The kernel is handed a copy of the deadline without the time away
(`home/src/process/stops/cpu_deadlines.rs`). A process whose clock another one times comes home until its next `exec`, since its deputy's clock would never get there.

## Test
`tests/cases/cpu-deadline-late`, and `tests/programs/time/cpu_accounts.c` for the sleep.

## Cost
A stop at each `timer_settime` with an absolute time, on any clock.
