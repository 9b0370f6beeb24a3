# `/proc/PID/maps` lacked a guest's newest mapping

**Found by** a model reading the code.

**Cause.** A deferred `mmap` reaches the deputy up to 100 ms later.

**Fix.** Only mappings of libraries, and of root's files under `/usr` and `/etc`, are deferred.

**Cost.** A trip for each other `mmap`, and one for the `close` after it.

**Test.** `tests/cases/newest-mapping-unseen`.

**Open.** Libraries (`newest-library-unseen`), and [the newest descriptor](../cause-opens-seen-from-outside.md#what-an-onlooker-can-prove), whose exact way took a start of Python from 99 trips to 1,136.
