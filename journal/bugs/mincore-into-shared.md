# `mincore` cannot write to shared memory on a host

**Found by** a model testing the core.

**How it showed.** A guest's `mincore` gave EFAULT for a vector in a shared mapping. So does a private `FUTEX_WAKE_OP` whose second word lies there.

**Cause.** The call is made in the body, which has only a stand-in there. `filter::watch` does not list it.

**Fix.** `filter::watch` stops `mincore`, and the process comes home if the vector touches shared memory. A private `FUTEX_WAKE_OP` had the same fault for its second word, and is stopped too.

**Cost.** In a guest with shared memory, each of these calls is one stop. glibc before 2.25 uses `FUTEX_WAKE_OP` to signal a condition variable.

**Tests.** `mincore-into-shared.c` and `wake-op-into-shared.c` in `tests/programs/regressions`.
