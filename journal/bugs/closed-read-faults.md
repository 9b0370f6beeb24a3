# A read failed with EFAULT, but had taken its bytes

**Found by** a model reading the code, as a lead.

**How it showed.** A thread waited in a read of a pipe with a bad buffer, and another closed the descriptor. The read failed as it should, but the bytes were gone from the pipe.

**Cause.** The keeper makes the rest of such a read. It took the bytes first, and only then found that it could not store them.

**Fix.** It first finds how much of the buffer can be written, and takes no more. That costs one more copy of at most 64 KB for such a read. A buffer that another thread unmaps in the microseconds between that look and the store still loses them.

**Test.** `tests/programs/regressions/closed-read-faults.c`.
