# `epoll_wait` and `sigtimedwait` gave no EINTR after a stop

Known since [interrupted calls](../cause-vain-wakes.md) were first taken up again.

**Cause.** The keeper put a thread back into its call after any stop, also after one by job control, which natively ends the calls that Linux does not restart.

**Fix.** The note of an interrupted call says whether it had failed with EINTR. If job control stops the thread, it gets that result after all (`Thread::show_stop`). It costs nothing.

**Test.** `tests/programs/regressions/stop-without-eintr.c`.

**What is left.** By reading, a stop that begins while the note is on its way between a process and its deputy still goes unnoticed.
