# An `mlock` that is bound to fail waits for room

**Found by** a model trying to break [the fix of calls that fill memory](filled-inside-call.md), which brought it.

**How it showed.** A guest of 30 MB tries to lock 300 MB that it has not touched, which its `RLIMIT_MEMLOCK` forbids. Another job has 380 MB of their home of 600 MB.
The call had not returned after 50 s. At 1505b09d it gives ENOMEM at once.

**Cause.** Only a process at home has its limit looked at (`populated_bytes`). For a guest, `bytes_to_fill` takes all that the host names.

**Fix.** Both ask `may_lock`. That also looks for `CAP_IPC_LOCK`, which a process of root's job may have dropped. The guest still comes home for the call, but needs room only for itself.

**Test.** `tests/cases/refused-lock-waits`.
