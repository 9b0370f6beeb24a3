# A fatal signal cannot end a traced thread's wait with the right status

For what is done now, and why no more can be, see [its cause](../cause-fatal-signals-wait-for-the-tracer.md). What follows is from before that.

## How it showed
A single-threaded process at home that waits for a hung file server dies of SIGKILL, and not of the signal that it was sent. One that reads a hung local disk waits for the disk.

## Cause
Only a pending SIGKILL ends such a wait. Linux sets that, together with the status of another signal, in two places: as the signal is sent, if the thread is not traced; and when some thread of the process takes it.

## Fixed only for a parent in the job
The last way below [has been built](hung-disk-signal.md) for such a parent.
For any other, an exact fix needs one of these, and none is to be had:

| way | why not |
|---|---|
| stop tracing the thread | a tracer can let go only of a thread that is stopped, or of all its tracees by ending |
| add a thread once it hangs | only a thread of the process can make one |
| give each process at home a spare thread beforehand | a program sees that: `unshare` and `setns` of a user namespace fail, and its last `exit` does not end it |
| send SIGKILL, and correct what `wait` returns | the parent may be outside the job, as the user's shell is |

The first was also tried in a program of its own, on Linux 7.3, with a tracee in a killable wait and SIGTERM pending. `PTRACE_DETACH` and `PTRACE_SETOPTIONS` both fail there. When the tracer's thread ended, a tracee with `PTRACE_O_EXITKILL`, as all of a keeper's have, died of SIGKILL.
One without that option went on waiting, even after a second SIGTERM for its thread. So even a job's last process could not be helped by ending the tracing thread.

That leaves a choice between a late end and a wrong status. A server may hang for hours, so there it is SIGKILL. A local disk that takes seconds is usually only busy, and SIGKILL there [was tried and undone](hung-disk-loss.md).

## Test
`tests/cases/hung-server-status`. `hung-first-process` has a parent outside the job, and is expected to fail.
