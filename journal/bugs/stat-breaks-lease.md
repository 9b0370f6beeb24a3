# A guest's `stat` broke a lease

**Found by** a model testing the code's assumptions.

**How it showed.** The holder of a write lease outside the job got SIGIO.

**Cause.** The keeper opened a file for reading to lease its status.

**Fix.** It holds the file with `O_PATH` until the contents are wanted. The trail, too, now opens only what a host may open.

**Cost.** None.

**Test.** `tests/cases/stat-breaks-lease`.
