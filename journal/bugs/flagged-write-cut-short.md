# A move cut a `pwritev2` that had a flag

**Found by** a model checking a record of requests against the promises. A write of 300,000 bytes to a pipe with `RWF_DSYNC` returned 65,536.

**Cause.** The rest of a call is a plain `write`, so a call with any flag had no rest.

**Fix.** Flags for syncing, polling and appending mean nothing to a pipe, a socket or a terminal, so there the call has one. It costs nothing. To a FUSE file, the rest is now a `pwritev2` with the same flags for syncing and polling (`tests/cases/flagged-write-to-server`). With other flags such a write still returns its short count: `tests/cases/appending-write-to-server`, which is expected to fail.

**Test.** `tests/cases/flagged-write-cut-short`.
