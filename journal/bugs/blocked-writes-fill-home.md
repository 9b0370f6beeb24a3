# Blocked writes together filled a home

## How it showed
Eight workers on a host each wrote 100 MB to a pipe that their parent read only later. Home had 500 MB, and its kernel killed some of the job.

## Cause
A deputy had a copy of its write for as long as that was blocked, and nothing limited their sum.

## Fix
Making a write wait for room would deadlock, since its reader may want that one first. Sending it in parts would need a new kind of call, which signals, moves and the log would all have to know.

So a new write is always kept whole, and older ones are cut. Whole copies may take a quarter of the memory that home had free when the job began (`home/src/calls/kept_writes.rs`).
To cut a write, the keeper unmaps its buffer in the deputy, all but the next bytes: 1 MB, or more if there are few such writes. The deputy goes back into its call, so signals and errors come as before.
When the reader has taken those bytes, the kernel meets a fault. The keeper notes how far the call has come and withdraws it, just as for a move. The body makes it again, and the deputy writes the rest
(`home/src/process/serving/large_writes.rs`). The protocol is as it was.

This applies to a blocking `write`, `writev` or `send` of over 2 MB, to a pipe or to a stream socket that has no timeout.

## Test
`tests/cases/blocked-writes-fill-home`. `tests/cases/cut-writes` checks every byte and result of writes that were cut, also under `--recover`, while readers close, read two in step, or send signals.
Both passed 10 times in 10. By hand, the second's program also passed once each over TCP, while its workers were moved between two hosts, and under `--recover` with a crash of their host.

On cgroup v2, in an emulated machine and with longer time limits, `cut-writes` passed with each of its two options. The emulator was too slow for both in one run, and for `blocked-writes-fill-home`.

## Cost
A write that was cut crosses the link again, in full. That is once for a reader that takes one result after the other. One that takes from many in step, as `paste` does, can have each sent again for every few megabytes.
While the write is on its way again, a handler of its thread or a stop waits, and a fatal signal takes up to 250 ms.

## What is left
Other blocked writes keep their copies, and each that was cut keeps 2 MB or more. The limit is for one job, and does not shrink if home fills up later.

## Attacks
A second reader had ten Python workers write 9 MB each, on a home of 260 MB: to TCP and Unix sockets, to pipes that were full, enlarged or in packet mode, with `writev` of 1,000 parts, and beside another thread.
Their parent read in a random order, also by `splice` and `tee`, and meanwhile stopped them, sent ignored signals and moved them between two hosts and home, once under `--recover`. No byte was lost or doubled in six runs.
Nor was one in three more under `--recover`, in which their host lost power during the reading and 8 to 10 of them were recovered.

But [a cut write came up short if another thread closed its descriptor](closed-in-write.md), as one that was moved always had. That has been mended.

The case `blocked-writes-fill-home` lost only its mark, and is as strict as before.
