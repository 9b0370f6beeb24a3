# A wait with a mask of its own spun on a pending signal

**Found by** a model checking a record of requests against the promises.

**How it showed.** A guest had an ignored signal blocked, and pending twice. Its `ppoll` with a mask that unblocks that never returned, and deputy and keeper spun.

**Cause.** The second instance made the keeper hide ignored signals. Before it passed any signal without a handler on to a deputy, it gave the thread the program's own mask. That replaced the wait's mask and blocked the signal, so Linux put it back.
The first guess, that the signal was never taken, was wrong: a trace shows a stop for it in each round. So it is not about ignored signals. A SIGTERM spun in the same way in any guest that had had a second thread.

**Fix.** The mask is left alone there, since no instruction of the program's sees it. That costs nothing.

**Tests.** `tests/cases/ignored-twice-hangs` and `tests/programs/regressions/fatal-in-masked-wait.c`.
