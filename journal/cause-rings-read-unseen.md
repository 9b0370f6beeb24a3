# Which of a ring's reads of `/proc/PID/stat` are amended

[A plain read is](#the-cure-for-plain-reads), and `tests/cases/polled-ring-time` stays marked for the rest. The next three sections are from before that cure.

[An earlier entry](cause-time-that-home-lacks.md) shows that a polled ring cannot be amended, and leaves two doubts:
whether a narrow refusal would do, and whether a plain submission should be caught. This is reasoning only; nothing was built.

## No refusal is narrow enough
Take two programs that are alike up to `io_uring_setup` with `IORING_SETUP_SQPOLL`, and whose children have computed away. One then has the ring open and read a data file, and the other
`/proc/PID/stat`. Neither makes another call before it uses the bytes. So the keeper must treat both alike, at the setup at the latest. It can let both go on, and one is wrong.
Or it refuses both, and breaks what `docs/compatibility.md` has promised since 6ea925e: a guest that makes a ring comes home and goes on.

Refusing only polled rings is not enough. A plain ring takes a linked chain in one `io_uring_enter`: read a pipe, open a path into a fixed slot, read the slot. The last two
run when somebody writes to the pipe, by which time the path may be a link to anything, and the program may spin on the queue of results. Holding it from the submission to the
result would hang it if it is the pipe's writer.

## What could be caught
A lone read of a descriptor that is already known to be such a file, as in the case. It takes a further filter that stops each `io_uring_enter`, a copy of the layout of each ring,
and a way to park all threads until a kernel worker has posted the result. **So this one form is possible, and is not built.** It would turn the case green and leave the
stated limit as it is, since the forms above would still be wrong.

To refute this, show a stop between such a chain's last read and the program's load of the bytes.

## Second reading
By reading; nothing was built. **It holds for a tracer.** A kernel worker fills the buffer and posts the result, and the program needs no call to see either.

Two ways need no stop, and the argument does not rule them out. A mount over `/proc/PID/stat`, served by FUSE in a mount namespace of the job's, would give every reader the amended text; but the job would see that mount, and lose later mounts of its user's shell unless they propagate.
And a BPF program on the completion could stop the readers, from Linux 6.13 on, though by reading that tracepoint is not ordered before a spinning reader's load. So there is no cure that changes nothing else. The case's own form is open, not impossible.

## The cure for plain reads
No thread has to be parked, and no layout copied. At the entry of `io_uring_enter`, the ring's `fdinfo` lists the queued requests. For a read of counters, the keeper fills the buffer as for a `pread`, and turns the request
into an empty one that carries the result. The kernel posts that, and the request is put back at the call's exit (`home/src/trace/rings.rs`). `tests/cases/ring-read-time` submits one request three times, with and without following.

**The cost** is a stop at each submission, for a process in a job that has spread, once it has kept such a file or a signalfd open.

| still the kernel's text | why |
|---|---|
| a polled ring; a read that is linked behind another request | no stop precedes the result, as argued above |
| a descriptor that the ring itself opened; a signalfd; registered files, buffers or rings; a read with flags; Linux before 6.10 | not built, and not impossible |

What is still open shows in `tests/programs/regressions/flagged-ring-time.c`, which is expected to fail.
