# A guest's seccomp filter does not apply on its host

**Found by** a model testing the core.

**How it showed.** A program put on a seccomp filter that refuses `access`, and made an `exec`. On a host all of its 100 calls of `access` succeeded. The same happens to `getrandom`.

**Cause,** by reading. The pin ends at the `exec`, and the filter does not. A body has no such filter, so it misses every call that the body makes or the runner answers, cached opens and reads among them.

**Open.** `tests/programs/regressions/filter-ignored-away.c` shows it.
