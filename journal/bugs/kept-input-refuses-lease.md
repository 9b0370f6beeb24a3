# A lease was refused under `--recover`

**Found by** a model testing the remaining promises.

**How it showed.** `F_SETLEASE` gave EAGAIN for a file that the guest had read and closed.

**Cause.** Stopping the cache did not close the files that were kept for a replay.

**Fix.** They become copies or names, as in [kept-input-fills-disk](kept-input-fills-disk.md). A process whose log holds an unmapped file makes the call at home. The first try at that missed that a link thread passed the call straight to the deputy; `held-files` showed it.

**Cost.** A replay fails if it needs a file that was too large to copy and has been locked or leased since.

**Test.** `tests/cases/kept-input-refuses-lease`.
