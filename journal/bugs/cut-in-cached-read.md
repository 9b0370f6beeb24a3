# A cached read that races a truncation changes its buffer past its count

**Found by** a model reading the code.

**Cause.** Under `--patch-libc` the stub copies straight into the buffer, and then finds that the lease has ended. The read is made again at home, and gives fewer bytes.

**Open.** `tests/cases/cut-in-cached-read` shows it. Without that option the same program saw nothing wrong in some 50 truncations.
