# The signal of a CPU timer seemed to come from another process

## How it showed
`random_events` found it in its first sequences. A SIGPROF or SIGVTALRM that ran out away, and was taken by `sigtimedwait`, had the code `SI_USER` and the keeper's PID. Natively it has `SI_KERNEL` and no sender. A signalfd gave the same.

## Cause
The keeper raises such a signal at home, and gave it the kernel's details at the signal's stop. A signal that is taken by a call has no stop.

## Fix
The calls that are [amended for SIGCHLD](bug-signalfd-cpu-time.md) are now amended for SIGPROF, SIGVTALRM and SIGXCPU too (`home/src/trace/details.rs`).

## Test
`tests/cases/cpu-timer-sender`, and `random_calls::of_events_`.

## Cost
A `sigtimedwait` for one of these signals takes one more stop, and so do the reads of a signalfd for them once the job has spread.

## What is left
A signalfd that the keeper cannot watch, as for [SIGCHLD](bug-signalfd-cpu-time.md).
