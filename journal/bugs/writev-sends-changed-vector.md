# A resumed writev writes its changed vector as data

Found by a model trying to break the fix.

## How it showed
A process with one thread dumps its state to a pipe by one `writev`, and the vectors lie inside that state. It gets an ignored signal while the pipe is full. The call returns the full count, but the reader gets other bytes. It failed 3 runs of 3 under `--on home`, and 1 of 1 under `--shuffle`. It is right without roam, under `--on n1`, and at b1890f55 (3 of 3).

## Cause
By reading: since 35176317 `Transfer::with_later_buffers` shortens a vector in the memory of the program until the call ends. It does not check that the vector is outside the bytes that are still to be written, or outside memory shared with another process.

## Fix
A vector is shortened only if it lies outside the bytes that are left, and for a `writev` only if all vectors are in private memory. Otherwise the rest goes buffer by buffer, as before 35176317.
The check for overlap is in `skip_vectors`, so it also guards a `recvmsg` with `MSG_WAITALL` that a SIGCONT has cut. That then returns its short count.

**Cost.** One query of the mappings for each page of vectors, when such a call is resumed. With such vectors, a pipe in packet mode again gets [more packets](vectored-write-in-pieces.md) than natively.

`tests/cases/writev-sends-changed-vector` shows it. The forms with shared memory and with `recvmsg` have no test.
