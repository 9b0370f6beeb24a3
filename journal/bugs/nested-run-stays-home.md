# What a guest starts with `roam run` stays at home for good

Found by a model testing the fix for [sandboxed guests](sandboxed-guest-reads-cache.md), which brought it.

A job's script calls `roam run COMMAND` while it is away. The command never leaves home, and `roam why` blames Landlock rules. At 8b984cf8 it left.

**Cause, from reading.** A guest sees no tracer, so `keeper_of` does not tell `roam run` that it is in a job. It goes on to `may_be_landlocked`, which puts rules on a thread that then ends.
`note_for_filters` marks the whole process as that call is entered, and the mark now outlasts an `exec`. A `landlock_restrict_self` that fails has the same effect.

**Fix.** The mark is the thread's, as the rules are, and goes to what that thread starts. A call that fails still sets it.

**Test.** `tests/cases/nested-run-stays-home`. It failed 3 of 3 runs, and passed with `CONTROL=1`.
