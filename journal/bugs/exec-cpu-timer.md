# CPU timers were lost in an exec

## How it showed
A wrapper set `ITIMER_PROF` and exec'd a program, away from home. The program was never ended.

## Cause
The timers ran in the body, and the exec was made by the deputy, which has none.

## Fix
The runner reads the timers before an exec. If one is running, which is rare, the process comes home with them and execs there.
Every exec ends at home in any case, and the new program leaves again as usual.

## Test
`tests/programs/regressions/exec-cpu-timer.c`, and `small_programs::time::timer_signals`.

## Cost
Each exec away stops its thread for two injected calls. One with a running timer first sends its memory home.

## Attacks
See [cpu-timer-twice](cpu-timer-twice.md#attacks). Nothing was found.
