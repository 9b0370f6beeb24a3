# An ignored signal that was pending twice killed its process later

**Found by** a model checking a record of requests against the promises.

**How it showed.** A process got an ignored SIGUSR1 by `kill` and by `raise`, restored the default action, and died.

**Cause.** `discard` took each ordinary signal once, but it can be in both the thread's queue and the process's.

**Fix.** It takes a signal twice if it was in both. A thread that is late to discard its own takes only that one, since the process's may be new. It costs one more read of `/proc` when there is something to discard.

**Test.** `tests/cases/ignored-twice-kills`.
