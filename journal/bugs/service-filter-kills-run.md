# `roam run` dies under a service's seccomp filter

**Found by** a model testing the fix for [a death in a move](filter-kills-in-move.md). The bug is older than that fix.

**How it showed.** Under a filter that allows systemd 252's `@system-service` and `seccomp`, and kills for the rest, `roam run echo hi` died of SIGSYS without a word. At 6ea925e it ran. Without `seccomp` no version can start a job.

**Cause.** `landlocked::may_be_landlocked` calls `landlock_create_ruleset` in every `roam run`, before the filter has been tried.

**Fix.** A child tries those calls under the filter first. If it is killed, the job is taken to have Landlock rules, and its hosts open no files for it.

**Test.** `tests/cases/service-filter-kills-run`.
