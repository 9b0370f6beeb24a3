# A move kills a program that was started under a seccomp filter

**Found by** a model testing the core.

**How it showed.** A program put on a seccomp filter that kills for `membarrier`, and made an `exec`, as a sandbox does. The new program never made that call, but died of SIGSYS at its first move. A filter against `userfaultfd` kills a program of 60 MB likewise. So does a filter from before `roam run`, as a service has, and roam's own placement is enough.

**Cause,** by reading. A filter pins its process only until the next `exec` (`Facts::forget_program`), but Linux keeps the filter. The keeper then injects its calls under it (`image::process::ask`, `Precopy::begin`), although `AddedFilters::is_barred` is still set.

**Open.** `tests/programs/regressions/filter-kills-in-move.c` shows it.
