# IN_DELETE_SELF never came

**Found by** a model testing files.

**How it showed.** A guest that had called `stat` on a folder waited for ever to hear of its removal.

**Cause.** Linux sends the event when the last reference goes. The keeper held the folder, and no event told it to let go.

**Fix.** Each round, the keeper lets go of held folders that have no links. To act on the parent's event alone would miss a folder whose parent is no longer watched. The first version also stopped the cache of a job that asks for IN_DELETE_SELF. That was undone, since `tail -F` then cost [a recovery](closed-input-not-replayed.md). Under `--recover` deleted files were held too: see [kept-input-fills-disk](kept-input-fills-disk.md). `held-files` tests a watcher outside the job, which gets the event up to a round late.

**Cost.** One `statx` for each held folder, four times a second.

**Test.** `tests/cases/removal-never-told`.
