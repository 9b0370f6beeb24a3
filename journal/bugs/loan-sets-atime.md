# A loan set the time of last access

**Found by** a model reviewing the code.

**How it showed.** From its eighth read, a file that was open with `O_NOATIME` got a new time.

**Cause.** Loans refused a list of flags that lacked this one.

**Fix.** Leases and loans allow only the flags of `is_read_plainly`. The keeper also reads a mapped file with `O_NOATIME` where it may; that has no test.

**Cost.** Reads with `O_NOATIME` or `O_ASYNC` go home.

**Test.** `tests/cases/loan-sets-atime`.
