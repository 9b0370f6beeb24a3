# Two sockets show in the deputy for a moment

**Found by** a model reading the code.

**Cause.** If a deferred open's name leads elsewhere by the time that the deputy catches up, the keeper passes the file in through a pair of sockets.

**Open.** `tests/cases/deputy-shows-sockets` shows it.
