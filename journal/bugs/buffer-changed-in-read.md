# A read that fails with EFAULT loses its bytes

Found by a model testing the core.

## How it showed
On a host, a read that fails with EFAULT has taken its bytes out of the pipe, if another thread write-protected its buffer
while it waited, as a collector of garbage may. Natively they are still there for the next read. And a read fails at once if
its buffer is made writable only while it waits.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both. The second form failed 3 runs of 3 by hand.

## Cause
By reading: `Packer::output` judges the buffer when the call leaves, and the deputy reads into its own. If `Receipt::unpack` then fails, `on_reply` gives EFAULT and drops the bytes.

## State
Open. `tests/cases/buffer-changed-in-read` shows it, and is expected to fail.
