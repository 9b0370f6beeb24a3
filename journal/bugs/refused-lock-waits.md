# An `mlock` that is bound to fail waits for room

**Found by** a model trying to break [the fix of calls that fill memory](filled-inside-call.md), which brought it.

**How it showed.** A guest of 30 MB tries to lock 300 MB that it has not touched, which its `RLIMIT_MEMLOCK` forbids. Another job has 380 MB of their home of 600 MB.
The call had not returned after 50 s. At 1505b09d it gives ENOMEM at once.

**Cause.** Only a process at home has its limit looked at (`populated_bytes`). For a guest, `bytes_to_fill` takes all that the host names.

**Open.** `tests/cases/refused-lock-waits` shows it, and is expected to fail.
