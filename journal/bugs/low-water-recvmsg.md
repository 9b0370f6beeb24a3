# A move or an ignored signal can end a `recvmsg` with fewer bytes than its socket's `SO_RCVLOWAT`

Found by a model that was mending its kind of bug; [low-water-cut-short](low-water-cut-short.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/low-water-recvmsg` shows it.
