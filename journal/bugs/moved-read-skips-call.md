# A call was skipped after a move during a read from FUSE

**Found by** a model following other testers' leads.

**How it showed.** A `rename`, `unlink`, `close` or `fsync` after such a read returned the read's count, and did nothing.

**Cause and fix.** Those of [moved-read-drops-write](moved-read-drops-write.md).

**Test.** `tests/cases/moved-read-forms`.
