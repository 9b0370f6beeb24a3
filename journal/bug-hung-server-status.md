# A fatal signal cannot end a traced thread's wait with the right status

## How it showed
A single-threaded process at home that waits for a hung file server dies of SIGKILL, and not of the signal that it was sent. One that reads a hung local disk waits for the disk.

## Cause
Only a pending SIGKILL ends such a wait. Linux sets that, together with the status of another signal, in two places: as the signal is sent, if the thread is not traced; and when some thread of the process takes it.

## Not fixed
So an exact fix needs one of these, and none is to be had:

| way | why not |
|---|---|
| stop tracing the thread | a tracer can let go only of a thread that is stopped, or of all its tracees by ending |
| add a thread once it hangs | only a thread of the process can make one |
| give each process at home a spare thread beforehand | a program sees that: `unshare` and `setns` of a user namespace fail, and its last `exit` does not end it |
| send SIGKILL, and correct what `wait` returns | the parent may be outside the job, as the user's shell is |

That leaves a choice between a late end and a wrong status. A server may hang for hours, so there it is SIGKILL. A local disk that takes seconds is usually only busy, and SIGKILL there [was tried and undone](bug-hung-disk-loss.md).
For a threaded process on a local disk an exact end is possible, but only by looking at every thread of every job each second.

## Test
`tests/cases/hung-server-status` and `tests/cases/hung-disk-signal`, which are expected to fail.
