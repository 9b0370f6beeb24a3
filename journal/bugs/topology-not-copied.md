# Under `--cpus`, `cp` refuses a topology file and `lscpu` adds a socket

**Found by** a model trying to break the fix.

**How it showed.** `cp` of `cpu1/topology/core_id` failed with "replaced while being copied". Under `--cpus 2` on a home with one socket of 32 cores, `lscpu` showed two sockets of 16. Both were right before 0db66517.

**Cause.** By reading: `open` and `fstat` are turned to the first CPU's file, but `stat` is not. Real CPUs beyond the count keep their real files, which contradict the others.

**Open.** [`topology-not-copied`](../../tests/cases/topology-not-copied) shows it.
