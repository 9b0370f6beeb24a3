# A confined job cannot renice a child that it has just spawned

**Found by** a model trying to break the fix.

**How it showed.** `setpriority` or `sched_setaffinity` right after `posix_spawn` gave EPERM for 7 to 196 of 200 children, and after a `Popen` of Python for 12 to 84 of 100. A vfork child that names itself always gets it.

**Cause.** `guard_others_priority` asks for a record, which a vfork child gets only when the keeper sees its exec. Until then it is in its parent's `vfork_children`.

**Fix.** Those children count as the job's too.

**Test.** `tests/cases/confined-spawn-renices`.
