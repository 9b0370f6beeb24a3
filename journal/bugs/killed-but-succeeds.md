# A process that had been sent SIGTERM exited with 0

## How it showed
A consumer with two threads was sent SIGTERM from outside the job, and its input was then closed. Its second thread found the end of the input, and exited with 0.

## Cause
Natively a fatal signal marks every thread for death as it is sent. The kernel skips that for a traced process, which dies only once one thread has stopped for the
signal and been resumed. An `exit_group` or an exec by another thread kills that one first, and the signal with it.

## Fix
A threaded process stops at those calls ([its filter](resized-window.md)), and a deputy's are looked at before they are posted. The keeper then looks for a fatal signal
that is pending, or that a thread has stopped for, or has been resumed with. If there is one, the call is not made, and the process is dealt that signal.
No thread has to be stopped for the look, so an exit never waits for a disk.

**Still open:** until then the other threads run on, and their other calls take effect, except for [writes](killed-but-writes.md) and [those that change files](killed-but-renames.md). Linux has no way to make the signal instant for a traced process
(`complete_signal` tests `p->ptrace`), and the keeper cannot hear of it before the woken thread has stopped. Only a stop at every call of every threaded process would hide that.

## Test
`tests/cases/killed-but-succeeds`, and `tests/programs/threads/overdue_signals.c` for `exec`, `sigqueue` and a signal that was handled.

## Cost
A stop at each exit and exec of a process that has, or whose ancestor had, threads; and a read of each thread's status if it has several.

## Attacks
A blocked signal was taken for an overdue one if the first thread had ended: [blocked-but-killed](blocked-but-killed.md).
