# A lock that a confined job takes on an inherited input from outside its folders ends with the job, and does not pass to its caller

Found by a model that was mending its kind of bug; [confined-drops-lock](confined-drops-lock.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/confined-late-lock` shows it.
