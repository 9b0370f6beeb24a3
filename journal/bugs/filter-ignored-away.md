# A guest's seccomp filter does not apply on its host

**Found by** a model testing the core.

**How it showed.** A program put on a seccomp filter that refuses `access`, and made an `exec`. On a host all of its 100 calls of `access` succeeded. The same happens to `getrandom`.

**Cause.** The pin ends at the `exec`, and the filter does not. A body has no such filter, so it misses every call that the body makes or the runner answers, cached opens and reads among them.

**Fix.** Each thread has a `lasting_pin`, which its children inherit and each `exec` turns into a pin again. Only Landlock had that. `trace/lasting.rs` lists the calls that set it: a filter, Landlock, `PR_SET_MDWE`, `PR_SET_TSC`, restricted speculation and I/O ports. A call without a program does not count, since libseccomp asks the kernel's abilities that way. Nor is a parent's next program pinned for its `vfork` child's filter.

**Cost.** Such programs no longer spread. A call that fails pins too.

**Tests.** `tests/programs/regressions/filter-ignored-away.c` and `tests/cases/restriction-outlives-exec`. A filter from before `roam run` is [still ignored](earlier-filter-ignored.md).
