# `mprotect` on a `noexec` mount stranded a guest

**Found by** a model testing the core.

**How it showed.** A host granted `PROT_EXEC`. Every return then failed, and the process ended by SIGPWR.

**Cause.** `mprotect` ran in the body, on a copy that may be executed.

**Fix.** With `PROT_EXEC` the call goes to the runner, which asks the keeper if a mapped file would newly become executable. The process comes home if the mount forbids that. At first it always did, which [killed large guests](populated-map-kills.md). To keep at home every process that maps such a file would have caught most users of `/dev/shm`.

**Cost.** Each `mprotect` with `PROT_EXEC` takes a trip to the runner, of 10 to 25 µs. The kernel can no longer cache the filter's verdict on the others, so the unit test of that names `mincore` in its place.

**Test.** `tests/cases/noexec-map-kills`.
