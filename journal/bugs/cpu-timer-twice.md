# A one-shot CPU timer fired twice

## How it showed
Under `--shuffle 10`, 14 of 5,837 timers of 1 ms raised two signals, and `small_programs::time::cpu_timers` failed now and then.

## Cause
A move from home read `ITIMER_PROF` and `ITIMER_VIRTUAL` into the image, but stopped them only after the commit. The calls that
the keeper injects in between use CPU time, so the timer could fire at home and then again in the body.

## Fix
Only one copy of a timer can raise its signal (`image/src/cpu_timers.rs`). At home the capture reads and stops each timer in one call, and
`detach` starts them again if the move is given up or the process is thawed for a pre-copy. A frozen body's timers need not be stopped,
since its signals count only if it runs again.

## Test
`tests/programs/regressions/cpu-timer-twice.c`, and `small_programs::time::timer_signals`.

## Cost
The CPU time of a capture is no longer charged to a timer.

## Attacks
A program used one-shot timers while it blocked their signal, cancelled timers amid calls under a SIGALRM of 500 Hz, and profiled four threads at 100 Hz that computed, used pipes, blocked
the signal and spawned commands. It ran with `--on`, `--recover`, `--shuffle`, and with 100 MB to pre-copy. Of some 2,600 timers, no signal was late, missing or double, and the threads that computed got most of the profile.
