# A shared output file ends a rewound process

**Found by** a model testing recovery.

**How it shows.** A process has a buffered line for a log to which another then writes. Once rewound, it ends by SIGPWR. At 8b984cf8 it was recovered.

**Cause.** The first `printf` calls `fstat` on its descriptor to choose a buffer. Since a7a189b0 that answer is owed with its length and time, even for a descriptor that can only write.

**Open.** `tests/cases/rewound-shared-output` failed 3 of 3 runs, and passes with `CONTROL=1`.
