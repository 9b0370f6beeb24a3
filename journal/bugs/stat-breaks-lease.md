# A guest's `stat` broke a lease

**Found by** a model testing the code's assumptions.

**How it showed.** The holder of a write lease outside the job got SIGIO.

**Cause.** The keeper opened a file for reading to lease its status.

**Fix.** It holds the file with `O_PATH` until the contents are wanted. The trail, too, now opens only what a host may open.

What remains: a file whose contents are cached is open, so a process outside the job is refused a new write lease (`cached-input-refuses-lease`). To hold that file with `O_PATH` too would be worse: the lease would be granted, no event would tell of it, and a guest's next `open` would not break it.

**Cost.** None.

**Test.** `tests/cases/stat-breaks-lease`.
