# A `recvmsg` below its low-water mark waits on after a stop

**Found by** a model trying to break the fix.

**How it showed.** A `recvmsg` had 3 of the 8 bytes of its `SO_RCVLOWAT` when its process was stopped and continued. Natively, and before ffe05f21, it returned 3. Now it waits for all 8, at home and on a host.

**Cause.** By reading: `fails_at_stop` covers only calls that gave EINTR. A partial transfer, which this call now is, is resumed after a stop.

**Open.** [`low-water-through-stop`](../../tests/cases/low-water-through-stop) shows it.
