# A wait that found no child changed its `rusage`

**Found by** a model testing clients.

**Cause.** The keeper added the time away of child 0, which rewrote the times in the buffer.

**Fix.** It skips that child. It costs nothing.

**Test.** `tests/cases/empty-wait-writes`.
