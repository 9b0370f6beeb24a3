# A signal that closely followed a fatal one took its place

Found by a model testing the core.

**How it showed.** A parent sent SIGTERM and at once SIGKILL, and was told of SIGKILL for 30 children of 30. A SIGSTOP behind a fatal signal could leave the child alive.

**Cause.** Linux settles the status inside `kill` only for a process that is not traced.

**Fix.** The keeper notes that a `kill` is going to end a process. A later `kill` with another signal waits at its entry until that one is exiting, for half a second at most.
We did not make the first `kill` wait, as it does for a process with threads, since a parent would then end 2,000 workers one after another.

**Test.** `tests/cases/later-signal-wins`.

**Cost.** A `kill` with SIGKILL or SIGSTOP now stops for the keeper too.

**What is left.** Signals from outside the job, or by other calls, are not held back.

What is still open shows in `tests/programs/regressions/later-queued-signal-wins.c`, which is expected to fail.
