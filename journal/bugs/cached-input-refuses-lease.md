# A process outside the job cannot take a write lease on a file that a guest has read and closed, until 20 s after the job's last guest

Found by a model that was mending its kind of bug; [stat-breaks-lease](stat-breaks-lease.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/cached-input-refuses-lease` shows it.
