# On a host a CPU timer ran ahead of the CPU clock, and over moves it fell behind

## How it showed
A periodic `ITIMER_VIRTUAL` gave 7 to 19% more signals on a host than the process's CPU clock allowed. Natively the two agree within 3%. Under `--shuffle 0` it gave only 63 to 83% of those that the program's work was due.

## Cause
Both come from the kernel's timers, which count ticks and not time. A timer expires at a tick, the guest then waits for home to handle the signal, and at the next tick it is charged for a whole one. And such a timer cannot be set to less than a tick, so
each move rounded up what was left.

## Fix
On a host the runner now keeps both timers, by the body's exact CPU clock, and answers `getitimer` and `setitimer` (`host/src/body/cpu_timers.rs`). The kernel's timers only wake it. It also looks whenever it finishes a call, which serves a process that never stays for a tick.
An image has the exact time left. What home's kernel has to round up is taken off when the process leaves again.

A timer no longer expires as its process comes home, as it had since [starved-cpu-timer](bug-starved-cpu-timer.md). That could cut short a sleep in which no CPU time was used.

## Test
`tests/cases/timer-runs-ahead` now gives 98 or 99%, and also demands at least 90. `tests/cases/moving-cpu-timer` is for the moves.

## Cost
Protocol: the timers in an image have another form. Away, `getitimer` and `setitimer` of these timers are calls to the runner, and setting one stops the thread for an injected call. While one runs, each call to the runner reads three more clocks.
A child of `vfork` that uses such a timer before its exec brings its parent home.

## What is left
The CPU time of a move itself counts on the clock, but not for the timers.
