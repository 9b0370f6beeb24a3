# Locked memory above its limit could not come home

**Found by** a model testing the core.

**How it showed.** A guest that lowered `RLIMIT_MEMLOCK`, or grew locked memory past it, ended by SIGPWR at its next return, in 4 runs of 4.

**Cause.** A return locks the pages anew under the present limit, which a body did not have.

**Fix.** A guest with locked memory makes both calls at home, and a process that is above its limit stays there. A limit that is lowered from outside is lifted for the return, as those on size are; that has no test.

**Cost.** A look at `status` for each `mremap` that grows on a host.

**Test.** `tests/cases/locked-memory-kills`.
