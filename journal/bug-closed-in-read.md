# A resumed read looked its descriptor up again

**Mended for plain reads of pipes and stream sockets.**

## How it showed
One thread was blocked in a read, and another gave the descriptor's number to another file. After a move or an ignored signal, the read took that file's bytes. If the number was only closed, it failed with EBADF.

## Cause
As in [closed-in-write](bug-closed-in-write.md): the call is made again, as it natively is after a stop. By then the kernel has let go of the file.

## Fix
The keeper needs its duplicate before the close, so either every read or every close of a threaded process has to stop. Closes are far fewer, so `close`, `dup2`, `dup3` and `close_range` now do, and reads still do not.
A deputy's are looked at before they are posted.

If the descriptor is of a blocking pipe or socket, the keeper looks for threads that are in a `read`, `readv`, `recv` or plain write of it (`home/src/process/stops/closes.rs`). For each it takes a duplicate, and interrupts it.
The close waits until those have stopped, since one that has just been put back into its call may have yet to look the number up.
Such a thread then sleeps in `pause` until the duplicate is readable. The keeper reads only once the thread has stopped again, straight into its buffer (`home/src/trace/kept_file.rs`). So a handler or a move never finds bytes in the keeper's hands.

A read whose descriptor nobody closes is resumed by its number, as before. A thread that is only just entering its read is not found, but then the program cannot tell that the close did not come first.

## Test
`tests/cases/closed-in-read`. `tests/cases/closed-read-ends` takes the descriptor away in three ways from three kinds of file, and ends the read in three ways, at home, away and shuffled. It does the same to a small write to a full pipe.
All of its 27 rounds of reads failed before, in each place.

## Cost
One stop for each close of a threaded process at home, and of its descendants, which inherit the filter: some 70 µs in the lab. Closing a blocking pipe or socket there also reads one file under `/proc` for each thread.
In return, a small write to a pipe [no longer needs its second stop](bug-killed-but-writes.md#cost).

## What is left
`tests/cases/closed-in-accept`, which is expected to fail, shows one of these:
- The keeper cannot make other calls in a thread's place: `accept`, `recvmsg`, `sendmsg`, `recvfrom` with an address or flags, and transfers on a terminal, an eventfd, a datagram socket or a socket with a timeout.
- At home, a plain `close` of a descriptor from 1024 up does not stop. Some programs begin by closing every number up to their limit, which can be a million, and would take over a minute if an ancestor had had threads.
- A process with a seccomp filter of its own gets no duplicate.

If the buffer of such a read is not writable, the read fails with EFAULT as it should, but its bytes are lost.
