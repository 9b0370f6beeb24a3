# Each write at home stopped in a wide job

Found by a model testing the fix of [memory-holder-unsearched](memory-holder-unsearched.md), which caused it.

**How it showed.** With 800 descriptors and 300 children, a `write` took 48 µs against 0.4.

**Cause.** Writes stopped for all descriptors beyond a process's share of 65,536 looks, even those opened after the job had spread.

**Fix.** A process whose whole table fits in eight shares is searched in full when its job spreads, and its writes never stop. Later opens are seen anyway.
Stopping only `pwrite` and `lseek` was rejected: it loses the write of a holder that sought before the job spread.

**Cost.** At most eight times the looks, once for a job. Writes still stop in a process whose table, times the job's processes, is over 524,288.

**Test.** `tests/cases/wide-job-writes`. `memory-holder-unsearched` now also tries 6,000 descriptors, so that it still needs the filter.
