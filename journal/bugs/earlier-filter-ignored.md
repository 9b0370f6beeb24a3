# A seccomp filter from before `roam run` does not apply on a host

**Found by** a model mending [the same for a filter inside the job](filter-ignored-away.md).

**How it showed.** `roam run` was started under a filter that refuses `access`. On a host all of the program's 100 calls of `access` succeeded.

**Cause.** A body has no such filter, so only the calls that its deputy makes meet it.

**Why it is left.** Keeping every such job at home would end all spreading under Docker or systemd. `roam run` could [try](filter-kills-in-move.md) each call that a host may answer, but a filter can look at any argument, and the usual ones refuse some of those calls too.

**Open.** `tests/cases/earlier-filter-ignored` shows it.
