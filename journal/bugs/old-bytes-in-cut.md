# A guest that nobody tells of a change reads old bytes

**Found by** a model reading the code.

**Cause.** A revocation takes a trip, and cannot cross a cut.

**Why no cache can be exact.** Take two runs that differ only in a `rename` or a `chmod` at home, made after the last message has left. A host that answers without asking gives the same answer in both, and one is wrong by the clock.
So either the change waits for the host, or each call goes home. Linux lets nobody delay those two calls. A kernel lease would delay a writer's `open`, but gives [wrong answers of its own](../cause-lease-for-writers.md).

**Both ways, measured** in a lab of two nodes with no added delay. The exact way is a job that has turned its cache off by calling `pidfd_getfd`.

| | cached | exact |
|---|---|---|
| a `pread` of 100 bytes | 19 µs | 138 µs |
| a further start of Python with numpy on a host | 0.30 s | 0.98 s |

On a busier machine the read took 21 µs against 430 to 540. Without the cache a start with scipy [costs home more](../leased-view.md#figures) than to make it there, so jobs of Python scripts would not spread. That breaks a promise for each of them. The old answer needs a program that compares clocks with a writer, and is the lesser bug.

**Weighed, not built:** asking home at the first cached call after a clock reading. The clocks' page is read-only, so a reading leaves no trace that the runner could look for, and the stub would need a word of its own in each body and each log.
Every loop that reads the clock between its reads would pay the second column above. A program that sleeps, or counts cycles, instead of reading a clock would still get the old bytes.

**Open.** `tests/cases/old-bytes-in-cut` shows it.
