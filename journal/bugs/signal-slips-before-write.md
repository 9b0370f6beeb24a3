# A guest's write sleeps through a signal

Found by a model testing the fix of [handler-fails-ready-calls](handler-fails-ready-calls.md), which leaves writes out of [the cure for overtaken waits](signal-slips-before-poll.md).

**How it showed.** A child looked at its handler's flag and wrote to a full pipe, while its parent sent it a signal without `SA_RESTART`. Away, 3 of 10 children went on waiting. Natively none of 300 did.

**Cause.** The signal reaches the deputy before the call, which is withdrawn and made afresh after the handler. Linux allows that order, but natively it is very rare.

**Open.** `tests/programs/regressions/signal-slips-before-write.c` shows it. It fails at 1505b09d too.
