# `epoll_wait` and `sigtimedwait` gave no EINTR after a stop

Known since [interrupted calls](../cause-vain-wakes.md) were first taken up again.

**Cause.** The keeper put a thread back into its call after any stop, also after one by job control, which natively ends the calls that Linux does not restart.

**Fix.** The note of an interrupted call says whether it had failed with EINTR. If job control stops the thread, it gets that result after all (`Thread::show_stop`). It costs nothing.

**Test.** `tests/programs/regressions/stop-without-eintr.c`.

**A stop during a move** was missed for two reasons: the note was saved in the deputy's slot, and the stop could come and go while the thread ran injected calls. The tracee now remembers a stop until its thread is let go, and a saved call that has met one ends as soon as it is made again. `tests/cases/stop-in-move` shows it.
