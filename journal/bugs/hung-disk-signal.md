# A fatal signal waited for a hung local disk

## How it showed
A process that read from a hung local disk at home was sent SIGTERM, and ended only when the disk answered. Natively it ends at once.

## Cause
Only SIGKILL ends a killable wait of a traced thread. That gives [the wrong status](hung-disk-loss.md), so it was not sent for a local disk. Nor did the keeper look for such signals unless a file server was mounted.

## Fix
The keeper also looks while any thread of the machine waits for a disk. If another thread can take the signal, it does. If none can, and the parent is in the job, the process is killed and the parent is shown the true signal (`home/src/process/life/true_status.rs`).
The parent is halted first, and its calls are followed until it has reaped the child. The status is corrected in `wait4`, `waitid` and the details of SIGCHLD, however those are taken. This serves a hung file server too.

**Still open** if the parent is outside the job, as the user's shell is, or in a PID namespace of its own: see [hung-server-status](hung-server-status.md). A zombie's `/proc/PID/stat`, a pidfd's information, and a subreaper that adopts the zombie still show SIGKILL.

## Test
`tests/cases/hung-disk-signal`, which now checks the status too; `hung-child-status`, with a parent at home and one away; and `hung-server-status`.

## Cost
Each keeper reads `/proc/stat` once a second, and its running threads' `status` if the disk was busy twice in a row. The end comes 4 to 5 s after the signal. A parent that never reaps such a child stays followed, which slows its calls.

## Attacks
Two parents were told of SIGKILL, where before the fix they had been told the truth late. Both are mended (`tests/cases/hung-child-details`):

- **One in a PID namespace of its own** knows its child by another number. Its child is now treated like one whose parent is outside the job.
- **One that read its signalfd after its wait** was no longer followed by then. It now is, until it has taken that SIGCHLD.

These were told the true signal, at home and away: a second thread that waits, a loop with `WNOHANG`, a parent that was stopped meanwhile, and `sigwaitinfo` before and after the wait. So was one under `--shuffle`.
By reading, a parent that waits through io_uring or by 32-bit calls is still told of SIGKILL.

## Second reading
`hung-disk-signal` is stricter than it was: its time is the same, and it now checks the status too. `hung-server-status` has lost only its mark.
