# An ignored signal stayed pending for the process, and killed it later

**Found by** a model reviewing the code, with [ignored-outlives-exec](ignored-outlives-exec.md) and [ignored-seen-pending](ignored-seen-pending.md).

**How it showed.** A process ignored SIGHUP and got it while its first thread was shielded. A thread that blocks the signal restored the default action, and the process died.

**Cause.** roam keeps ignored signals blocked, so they stay pending. They were discarded by what each *thread* had hidden, and a thread that blocks the signal itself has hidden nothing. But the queue is the *process's*.

**Fix.** One account for the process (`dropped_signals` in `stops/masks.rs`): an ignored signal that any thread does not block cannot natively be in the process's queue. Whichever thread changes the action, asks what is pending, waits for a signal or execs first discards those.
What a thread had hidden when it ended stays in the account. A signal in that thread's own queue, which it blocks itself, is kept.

**Cost.** One read of `/proc` when such a thread ends, and when an ignored signal gets another action.

**Test.** `tests/cases/ignored-behind-shield`.
