# A blocked write came up short if another thread closed its descriptor

## How it showed
A thread was blocked in a write of 12 MB to a pipe, and another closed the descriptor. Linux finishes the write, since the call holds the file. Under roam it returned a short count if the process
then moved, if an ignored signal woke the thread, or if the write was [cut to save home's memory](blocked-writes-fill-home.md). If another pipe had got the same number, the rest went there.

## Cause
An interrupted call is made again, and so looks the number up again. By then the kernel has let go of the file.

## Fix
The keeper has a duplicate of the pipe or the stream socket for as long as such a write lasts (`home/src/trace/kept_file.rs`). It takes that when a threaded process at home enters a write that may go in parts,
when a thread is [about to close the descriptor](closed-in-read.md), or when the thread is parked in the call. When the call is resumed, the thread is put into `pause` instead,
and the keeper writes the rest from the thread's memory, without ever waiting in the write. The thread's result is what the keeper had written when it woke, so handlers, SIGPIPE, further moves and cut writes need no rules of their own.
On a Unix socket the keeper names the thread's process as the sender, since the reader would otherwise be told that root had written.

At first the keeper did so only if the number no longer led to the file. But after a move all threads start at once, and in one run of eight the number changed hands between that look and the kernel's.

A duplicate in the process itself would show in `/proc/PID/fd` and be inherited. A `close` that waited for the write would hang the programs that close a descriptor in order to cancel one.

## Test
`tests/cases/closed-in-write`. `tests/programs/regressions/closed-write-ends.c` reuses the number, and ends the write in three ways on three kinds of file, at home, away and shuffled. All of its 27 rounds failed before.

## Cost
A watched write of a threaded process at home takes a look at its descriptor, and for a pipe or a socket some seven calls more of the keeper's. The rest of a threaded process's resumed write is copied once more, by the tracing thread,
and its `/proc/PID/syscall` shows `pause`. While a deputy's write has such a duplicate, that process's calls all go through the tracing thread.

## What is left
Other calls still look their descriptors up again: `sendmsg`, and writes to a terminal or a socket with a timeout.
So does any write of a process with a seccomp filter of its own, and one to another user's pipe that has a name, or on Linux before 6.4.
Plain reads [have since been mended](closed-in-read.md).

If a resumed write to a pipe meets a hole in its buffer, it sends and counts the bytes up to the hole. Linux leaves out the last part of a page.

## Attacks
Six threads wrote to a pipe, a Unix socket, TCP and a shared pipe, with a signal each millisecond: at home, away, shuffled and under `--recover`. Of some 700 MB no byte was lost or doubled, and no record was torn.
The reader got its end of file after `pthread_cancel`, a `longjmp` from a handler, an exec by another thread and SIGKILL. Nothing was written during a stop.
Comparing thirteen endings with native runs found [a hang and a false SIGPIPE](shut-down-in-write.md), [a stalled job](lingering-socket.md) and [a wrong sender](sigpipe-sender.md), which are mended.

The privilege for naming the sender was reviewed by reading, without a finding. The kind of file is judged on the keeper's own duplicate, so no exchange of descriptors can lead it to netlink, a device or a file under `/proc`.
It writes only to what the process has open for writing, and has the capabilities for one `sendmsg` on a Unix stream. The only control message is its own, with the real IDs from the tracee's status, so a job can neither forge a sender nor pass a descriptor.
A reader that asks for a security label (`SO_PASSSEC`) would be given the keeper's. Confined jobs were not run.
