# The signal of a CPU timer seemed to come from another process

## How it showed
`random_events` found it in its first sequences. A SIGPROF or SIGVTALRM that ran out away, and was taken by `sigtimedwait`, had the code `SI_USER` and the keeper's PID. Natively it has `SI_KERNEL` and no sender. A signalfd gave the same.

## Cause
The keeper raises such a signal at home, and gave it the kernel's details at the signal's stop. A signal that is taken by a call has no stop.

## Fix
The calls that are [amended for SIGCHLD](signalfd-cpu-time.md) are now amended for SIGPROF, SIGVTALRM and SIGXCPU too (`home/src/trace/details.rs`).

## Test
`tests/programs/regressions/cpu-timer-sender.c`, and `random_calls::of_events_`.

## Cost
A `sigtimedwait` for one of these signals takes one more stop, and so do the reads of a signalfd for them once the job has spread.

## What is left
A signalfd that the keeper cannot watch, as for [SIGCHLD](signalfd-cpu-time.md).

## Attacks
A second reader ran these at home, with `--on`, with `--shuffle 0` and with `--recover`, and compared them with native runs:
- `read` and `readv` of three records at once from a duplicated signalfd, with buffers that end within records;
- a periodic timer that one thread runs down while another waits in `sigwaitinfo`, or reads a signalfd;
- SIGXCPU, taken both ways;
- a SIGPROF that the program sends itself by `kill` and `sigqueue`, which must keep its sender;
- SIGPROF from POSIX timers.

The last found that [a timer's ID could be taken for the keeper's PID](timer-id-as-sender.md). The first found that [timers starve under `--shuffle 0`](starved-cpu-timer.md), which is older than this fix. Both are mended.

By reading only: one of the three signals that the keeper sends for another reason, as for `roam kill --signal`, now seems to come from the kernel in these calls too, as it did in a handler. The fix changed no existing test.
