# A guest could read files past its own Landlock rules

**Found by** a model reviewing the file cache. It is K111.

**How it showed.** By reading. All of a job's bodies on a host share one table of descriptors, with the cache's contents and each mapped file. A guest can overwrite the stub, and so use those.

**Cause.** `landlock_restrict_self` pinned a process only until its next exec, and the rules outlast that. So the usual sandbox, which restricts itself and then starts the program, ran on hosts beside siblings with more rights.

**Fix.** Such a process stays at home for good, and so do its descendants. A job that has all its rules from before `roam run` still spreads: its processes have the same rights, and the keeper opens nothing by name for it.
A sandbox on the host for each set of rules would keep the spreading, but needs a cache, a zygote and a listener for each.

**Cost.** Programs that a job starts under Landlock no longer leave home.

**What remains.** A container hides files too, and must spread, with a set of mounts for each task. `tests/cases/contained-guest-reads-siblings` shows that, and is expected to fail.

**Test.** `leased_view::a_process_with_stricter_rules_than_its_job_never_shares_a_hosts_sandbox`.
