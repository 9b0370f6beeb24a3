# `mincore` cannot write to shared memory on a host

**Found by** a model testing the core.

**How it showed.** A guest's `mincore` gave EFAULT for a vector in a shared mapping. So does a private `FUTEX_WAKE_OP` whose second word lies there.

**Cause,** by reading. The call is made in the body, which has only a stand-in there. `filter::watch` does not list it.

**Open.** `tests/programs/regressions/mincore-into-shared.c` shows it.
