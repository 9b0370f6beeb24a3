# A write was lost after a move during a read from FUSE

**Found by** a model testing files.

**How it showed.** A read of 512 KB from bindfs returned 0. The next write returned its full count, but its first 512 KB never reached the file. Python workers under `xargs` lost lines, with no flag and status 0.

**Cause.** A FUSE read that ends at a page boundary may have been cut short, so the move saved "512 KB are done". The new body did not know, and answered the repeated read by itself, from the position after those bytes.
Home gave the note to the next call that came.

**Fix.** The image says which threads repeat a call (`is_repeating`), and so does a freeze that is called off. Such a call always goes home. The note names its call, and is checked ([the rule](../cause-parted-notes.md), with its cost).

**Tests.** `tests/cases/moved-read-drops-write`, `moved-read-forms` and `workers-load-from-server`.
