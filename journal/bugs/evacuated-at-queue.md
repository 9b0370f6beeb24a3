# A shutdown took a guest out of a wait that others could see

**Found by** models trying to break the fixes for [a lost message](moved-loses-message.md) and [a missed reader](evacuated-in-fifo-open.md).

**How it showed.** A message that was sent during the move went with its queue. At a named pipe, the writer's bytes were lost if the reader lacked descriptors or was killed.

**Cause.** Every move parked every deputy thread. Nothing could stand in at a queue, and the stand-in at a pipe was not exact.

**Fix.** [The call stays standing](../standing-calls.md), which also has the cost and what is left.

**Tests.** `tests/cases/evacuated-at-queue`, `stand-in-in-shutdown` and `calls-stand`.
