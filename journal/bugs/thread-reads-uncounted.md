# A thread's own `io` under `/proc` lacks the reads that its host has answered

Found by a model that was mending its kind of bug; [own-reads-uncounted](own-reads-uncounted.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/thread-reads-uncounted` shows it.
