# A blocked write came up short if another thread closed its descriptor

## How it showed
A thread was blocked in a write of 12 MB to a pipe, and another closed the descriptor. Linux finishes the write, since the call holds the file. Under roam it returned a short count if the process
then moved, if an ignored signal woke the thread, or if the write was [cut to save home's memory](bug-blocked-writes-fill-home.md). If another pipe had got the same number, the rest went there.

## Cause
An interrupted call is made again, and so looks the number up again. By then the kernel has let go of the file.

## Fix
The keeper has a duplicate of the pipe or the stream socket for as long as such a write lasts (`home/src/trace/written_file.rs`). It takes that when a threaded process at home enters the write,
when a deputy is about to close the descriptor, or when the thread is parked in the call. If the number no longer leads to that file as the call is resumed, the thread is put into `pause` instead,
and the keeper writes the rest from the thread's memory, without ever waiting in the write. The thread's result is what the keeper had written when it woke, so handlers, SIGPIPE, further moves and cut writes need no rules of their own.

A duplicate in the process itself would show in `/proc/PID/fd` and be inherited. A `close` that waited for the write would hang the programs that close a descriptor in order to cancel one.

## Test
`tests/cases/closed-in-write`. `tests/cases/closed-write-ends` reuses the number, and ends the write in three ways on three kinds of file, at home, away and shuffled. All of its 27 rounds failed before.

## Cost
A watched write of a threaded process at home takes a look at its descriptor, and for a pipe or a socket some six calls more of the keeper's. While a deputy's write has such a duplicate, that process's calls all go through the tracing thread.

## What is left
Other calls still look their descriptors up again: reads, `sendmsg`, writes to a terminal or a socket with a timeout, and at home a write of at most 4 KiB, which no filter shows.
So does a write whose number is given to another file within the microseconds between the keeper's look and the kernel's.
