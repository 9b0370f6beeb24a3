# A deadline on a CPU clock was late by the time spent away

## How it showed
After 3 s away, a timer for half a second after a reading of the CPU clock fired after 3.5 s.

## Cause
The home kernel keeps such timers, and its clock lacks the time away.

## Fix
The job's filter stops `timer_settime` with `TIMER_ABSTIME`, and `clock_nanosleep` on a CPU clock. The kernel is handed a copy of the deadline without the time away
(`home/src/process/stops/cpu_deadlines.rs`). A process whose clock another one times comes home until its next `exec`, since its deputy's clock would never get there.

## Test
`tests/programs/regressions/cpu-deadline-late.c`, and `tests/programs/time/cpu_accounts.c` for the sleep.

## Cost
A stop at each `timer_settime` with an absolute time, on any clock.

## Attacks
A second reader ran absolute and relative sleeps on the process's clock under a signal every 7 ms (handled, ignored, and with `SA_RESTART`) at home, with `--on`, `--shuffle` and `--recover`.
All ended on time and left their arguments alone. `cpu_accounts` failed once because a move was refused during its sleep on a CPU clock, which only home can make. That refusal has other words than a return for the same call, so the test now allows both.
Another reader found the test as strict: the one new reason names the sleep that was already allowed to keep the process at home, and the program's own checks are unchanged.
