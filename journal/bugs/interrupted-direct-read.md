# A read that a FUSE server gave up came back short

**Found by** a model testing files, as a lead from reading the code. It was then reproduced with a server that heeds interruptions.

**How it showed.** A process was moved in a read of 2 MB from a file that bypasses the page cache. The read returned only what had come until then.

**Cause.** A FUSE read counted as cut only if its count was whole pages. Without the page cache a request ends with a page of the *buffer*, so with a buffer from `malloc` the count never is.

**Fix.** Such a read also counts as cut if its file has more bytes. It costs a look at the descriptor whenever a thread stops just after a short read.

**What failed.** The first fix asked whether the read had ended with a page of its buffer. That held for one move, but not for a second, since a deputy's buffer lies otherwise.

**Test.** `tests/cases/moved-read-forms`.
