# A `recvmsg` below its low-water mark waits on after a stop

**Found by** a model trying to break the fix.

**How it showed.** A `recvmsg` had 3 of the 8 bytes of its `SO_RCVLOWAT` when its process was stopped and continued. Natively, and before ffe05f21, it returned 3. Now it waits for all 8, at home and on a host.

**Cause.** By reading: `fails_at_stop` covers only calls that gave EINTR. A partial transfer, which this call now is, is resumed after a stop.

**Fix.** A stop also ends a read that has some bytes and waits for more, with those bytes (`Interrupted::ends_at_stop`). That covers a low-water mark, `MSG_WAITALL` and a terminal's `VMIN`. It costs one more look at the socket when such a call is interrupted.

A partly done write to a pipe, a socket or a terminal followed later (`tests/programs/regressions/write-through-stop.c`). It had always gone on after a stop, and now returns its count.

**Test.** `tests/cases/low-water-through-stop`.
