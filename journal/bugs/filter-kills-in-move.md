# A move kills a program that was started under a seccomp filter

**Found by** a model testing the core.

**How it showed.** A program put on a seccomp filter that kills for `membarrier`, and made an `exec`, as a sandbox does. The new program never made that call, but died of SIGSYS at its first move. A filter against `userfaultfd` kills a program of 60 MB likewise. So does a filter from before `roam run`, as a service has, and roam's own placement is enough.

**Cause.** A filter pins its process only until the next `exec` (`Facts::forget_program`), but Linux keeps the filter. The keeper then injects its calls under it (`image::process::ask`, `Precopy::begin`), although `AddedFilters::is_barred` is still set.

**Fix.** A filter that is put on inside the job [pins for good](filter-ignored-away.md). One from before `roam run` must not, or nothing would spread under Docker or systemd. Reading it takes `CAP_SYS_ADMIN`, so a child of `roam run` tries the keeper's calls under it. That child also wears a filter which refers every call to a tracer that it lacks. So no call is carried out, and only a stricter verdict shows. If the child is killed, or is refused a call that a return needs, `roam run` puts on a filter that allows everything. The keeper then treats the job as any process with a filter of its own.

**Not chosen.** Comparing the job's count of filters with the daemon's would keep every job of a hardened service at home.

**Cost.** Under an inherited filter, `roam run` makes one short-lived child, which counts in the command's `RUSAGE_CHILDREN`. The list in `trace/inherited_filter.rs` is kept by hand, and most of its calls are tried with zeros as their arguments.

**Tests.** `tests/programs/regressions/filter-kills-in-move.c` and `tests/cases/earlier-filter`.
