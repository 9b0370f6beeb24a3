# At home, a fatal signal for a job's first process waits until its `vfork` child execs or ends

Found by a model that was mending its kind of bug; [vfork-parent-outlives-term](vfork-parent-outlives-term.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/vfork-first-outlives-term` shows it.
