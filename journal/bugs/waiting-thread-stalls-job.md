# Growing workers with a waiting thread stand still

Found by a model trying to break the fix.

## How it showed
Four workers grow to 200 MB each on a home of 400 MB, beside two idle nodes of 2 GB. Each has a thread that waits to open a named pipe. All are held for memory, and none had ended when the job was killed, once after 40 s and once after 90 s. With that thread in `pause` the job takes 7 s, and at b1890f55 it takes 5 to 8 s either way. The case failed in its one run, and passed at b1890f55. One run that started the workers by `xargs` did not stall, for no known reason.

## Cause
That of [waiting-thread-pins](waiting-thread-pins.md): since 35176317 they may not leave. Why taking turns at home does not finish them was not examined.

## Fix
What follows now holds only where the keeper cannot [stand in at the pipe](evacuated-in-fifo-open.md).

A move for lack of memory is no longer refused for a thread that waits to open a named pipe for reading. A writer that blocks in its own open waits until the reader is back.

**Cost.** During that move, as at b1890f55, a writer that opens with `O_NONBLOCK` gets `ENXIO`, and one that opens with `O_RDWR`, writes and closes loses its bytes. That takes such a writer just then, whereas the stall took only plain use.

**What is left.** A thread that waits to open a pipe for writing, or at a message queue, still keeps its process at a home that lacks memory: see [waiting-thread-pins](waiting-thread-pins.md).

`tests/cases/waiting-thread-stalls-job` shows it.
