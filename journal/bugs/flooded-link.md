# A healthy host was taken for silent while its link was flooded

**Two causes are mended, and [a third](#what-remains) is not.**

## How it showed
A dozen or more jobs each wrote 64 MB at a time from eight hosts, on four busy cores. Now and then a keeper said that a host had been silent for 7 s, and its processes there ended by SIGPWR. No node had failed.

## Cause
The network was not at fault: TCP hardly retransmitted. Home's sockets had up to 11 MB unread each, and hosts heard nothing from home for over 4 s at a time. There were two causes, and both need a reader that is slower than its link.

**The reader kept the lease from running.** A link's reader, its writer and its lease are branches of one task, and the reader is polled before the writer. Tokio lets a task do 128 pieces of I/O each time that it is polled.
A reader whose socket was never empty used them all, every time. So for as long as that lasted a keeper sent no renewal, and a runner, whose lease comes after its reader too, asked for none.

**The lease's lane ended at the socket.** Its messages overtake what is yet to be sent, and little may wait unsent in the kernel. But the reader's kernel let what waits *unread* grow to as much as 32 MB.
A request for renewal stood behind that, and [a token that comes back after 8 s](../leases.md#old-bytes-are-no-sign-of-life) is no sign of life.

## Fix
The reader and the writer each give way after 128 KB (`Turn` in `net/src/channel.rs`), and at most 1 MB may wait unread on a link (`narrow` in `net/src/link.rs`). The lease's timings are as they were.

## Test
`tests/cases/flooded-link` gives 1.5% of a core to a keeper that five hosts flood with writes, and to a runner that is sent a read of 250 MB. Before the fix both lost processes.
With the turns alone, and 2% of a core, two of the five writers were still lost.

## Cost
A link carries about 0.6 MB for each round trip, which fills a gigabit at up to some 5 ms ([figures](../cost-of-fixes.md#links-with-a-long-round-trip)). Where `net.core.rmem_max` is 208 KB, as on older kernels, it should be two fifths of that, which was not measured.
That counts for calls and for files from home. Pages have connections of their own.

## What remains
A runner copies a large call's data in one go, on the thread that asks for leases. With so little CPU time that this takes 7 s it is silent in fact, and is taken for dead. `tests/cases/silent-runner` shows that, and is expected to fail.
**So the workload that first showed this bug still loses processes.** After the fix, its 17 jobs lost 3 on four cores, where they had lost 2: all on one host, within 2 s. They lost at least 11, on two hosts, when their cores also ran a compiler and three other labs. That those runners were in such a copy is an inference.
A cure would have to copy in pieces, as below, or renew from a thread of its own, which [was decided against](../leases.md#what-was-guessed-wrongly).

## An attempt at the rest
The runner read the buffer of a large `write` a megabyte at a time, giving way in between, and the link serialised a large message a megabyte at a time as it left. `silent-runner` then passed 3 times in 3. The change was dropped for two reasons:

- **It filled the host.** The runner holds calls back once its backlog is full, but counts a call only when that has been copied. Now many were copied at once. Sixteen guests that each write 100 MB on a host of 1 GB were all lost for lack of memory. Without the change none is, and their runner takes 200 MB.
- **Reads were no better.** A reply is decoded, and then written into the body, in one go each. A runner that was starved just as a read of 250 MB had arrived lost its process in 2 runs of 2, and in 1 of 2 without the change.

So a call would have to count before it is copied, and replies would have to be taken in pieces too. A reader that only waits for another thread to decode them would not do, since the tokens behind them would grow old.

## Attacks
Neither end's reader waits for its writer, so the narrow window cannot deadlock a link. Large writes, reads, cached files and mapped files all went through at round trips of up to 30 ms.
Seventeen jobs that each wrote 64 MB at a time from two hosts, on three cores and for 25 s, lost nothing in one run. That is fewer hosts than in the workload above.
