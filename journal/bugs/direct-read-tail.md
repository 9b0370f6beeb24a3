# A direct read at a file's end does not fill the rest of its last block

**Found by** a model reading the code.

**Cause.** Only the bytes that a read's result counts come back from home.

**Open.** `tests/cases/direct-read-tail` shows it.
