# A move or an ignored signal cut a read below its low-water mark

**Found by** a model checking a record of requests against the promises. A read of a socket with `SO_RCVLOWAT` at 100 returned 40 bytes.

**Cause.** roam knew `MSG_WAITALL` and a terminal's `VMIN`, but not that mark.

**Fix.** The mark is treated as `VMIN` is: the rest of a `read`, `readv` or `recv` waits for what is still lacking. It costs a look at the socket whenever a thread stops just after a short read of one.

`recvmsg` has [an entry of its own](low-water-recvmsg.md).

**Test.** `tests/cases/low-water-cut-short`.
