# A body woke from its host's pause and ran beside its replay

## How it showed
Once in 18,796 looks from outside, a body that had been recovered elsewhere computed for 3 ms when its paused host went on. Nothing that it did reached home.

## Cause
The kernel's timer killed only the runner. The bodies die with it, but a process has to run in order to die, and they could be scheduled first.

## Fix
Each body that keeps a log has a timer of its own on `CLOCK_BOOTTIME`, for 1.5 s after the lease's end, which the runner puts off every 3.5 s. It sends SIGCONT. For a seized
process, the mere sending makes every thread stop for its tracer before its next instruction. The runner's death then kills the stopped threads.

Two simpler timers were rejected:
- One that sends SIGKILL would have to be cancelled in time when home is paused, by a call in a body that a busy owner may be starving. A stop that comes needlessly costs nothing.
- A periodic one needs no putting off, but would keep signalling threads just as their calls are answered. Older kernels can then lose the answer, and the call is made twice.

A pause that stops the kernel's own clock, as a hypervisor can, is beyond any timer. The promise says so, as before.

## Test
`tests/cases/body-beside-replay` wakes the body before its runner. It also pauses home, after which the same body must go on.

## Cost
Under `--recover`, one thread of each body is stopped for a call every 3.5 s. The runner can have such a body call `timer_create` and `timer_settime`, so a sandbox now has a limit on pending signals, which counts timers.

## Attacks
A process with a computing thread, a timed and an untimed wait, vfork children and a handler for SIGCONT was stopped for 7.5 s, so that its timer expired: once as it ran, and once in a recovery.
It went on each time, no wait ended early, and the handler saw only the signals that were sent. A body on the disk was not tried.
