# A move or an ignored signal can end a `recvmsg` with fewer bytes than its socket's `SO_RCVLOWAT`

Found by a model that was mending its kind of bug; [low-water-cut-short](low-water-cut-short.md) has the cause, and how far the fix goes.

**Fix.** A `recvmsg` without a control buffer goes on as a `read`, and a move carries its header and the sender's name. It costs a look at the socket whenever a thread stops just after a short one.

**What is left.** One with a control buffer still returns the shorter count, since a `read` would drop what comes for that, and Linux has overwritten the buffer's length.

**Test.** `tests/cases/low-water-recvmsg`.

What is still open shows in `tests/programs/regressions/low-water-with-control.c`, which is expected to fail.
