# A resumed read looked its descriptor up again

**Mended for plain reads of pipes and stream sockets.**

## How it showed
One thread was blocked in a read, and another gave the descriptor's number to another file. After a move or an ignored signal, the read took that file's bytes. If the number was only closed, it failed with EBADF.

## Cause
As in [closed-in-write](closed-in-write.md): the call is made again, as it natively is after a stop. By then the kernel has let go of the file.

## Fix
The keeper needs its duplicate before the close, so either every read or every close of a threaded process has to stop. Closes are far fewer, so `close`, `dup2`, `dup3` and `close_range` now do, and reads still do not.
A deputy's are looked at before they are posted.

If the descriptor is of a blocking pipe or socket, the keeper looks for threads that are in a `read`, `readv`, `recv` or plain write of it (`home/src/process/stops/closes.rs`). For each it takes a duplicate, and interrupts it.
The close waits until those have stopped, since one that has just been put back into its call may have yet to look the number up.
Such a thread then sleeps in `pause` until the duplicate is readable. The keeper reads only once the thread has stopped again, straight into its buffer (`home/src/trace/kept_file.rs`). So a handler or a move never finds bytes in the keeper's hands.

A read whose descriptor nobody closes is resumed by its number, as before. A thread that is only just entering its read is not found, but then the program cannot tell that the close did not come first.

## Test
`tests/programs/regressions/closed-in-read.c`. `tests/programs/regressions/closed-read-ends.c` takes the descriptor away in three ways from three kinds of file, and ends the read in three ways, at home, away and shuffled. It does the same to a small write to a full pipe.
All of its 27 rounds of reads failed before, in each place.

## Cost
One stop for each close of a threaded process at home, and of its descendants, which inherit the filter: some 70 µs in the lab. Closing a blocking pipe or socket there also reads one file under `/proc` for each thread.
So 480 threads that are each blocked on a socket have those closed in 1.2 s, and a child that closes every number takes 80 ms longer.

## What is left
`tests/cases/closed-in-accept`, which is expected to fail, shows one of these:
- The keeper cannot make other calls in a thread's place: `accept`, `recvmsg`, `sendmsg`, `recvfrom` with an address or flags, and transfers on a terminal, an eventfd, a datagram socket or a socket with a timeout.
- At home, a plain `close` of a descriptor from 1024 up does not stop. Some programs begin by closing every number up to their limit, which can be a million, and would take over a minute if an ancestor had had threads.
- A process with a seccomp filter of its own gets no duplicate.

A reader that [has just been woken](closed-as-read-wakes.md) is not found.

If the buffer of such a read is not writable, the read fails with EFAULT as it should, but its bytes are lost.

## Attacks
Relying on this for small writes too [was a regression](closed-as-write-wakes.md), which is undone. These broke nothing, at home, away and shuffled:
- A reader and a writer on a pipe, a named pipe, a Unix socket and TCP, while a third thread replaced their descriptors and sent them ignored and handled signals. Of some 100 MB no byte was lost or doubled. Also under `--recover`.
- After the close, the peer got its end of file when the reader was cancelled or ran a handler, and at an exec or an exit. A reset reached the reader, and a restarted read failed with EBADF, as natively.
- Record locks on a file and on a named pipe outlived the keeper's duplicate.

Nor did these: 480 readers with a socket each and 200 on one, and Java closing sockets and pipes under its readers, at home and away; four threads in `posix_spawn`, at home.
By reading, a keeper without free descriptors takes no duplicate, and the read goes by its number.

`parallel_make`, `programs_count_them_away` and the coreutils pipelines took 30, 12 and 8 s in a full run, which is as before. The part of `threads-fork-after-kill` that is away took 26 and 32 s, beside 30 and 30 s with `a224000`.
