# A host hid from home that a rewound process had missed a file

**Found by** a model that saw threaded Python go on after it was rewound past a finished wait for a lock file.

**How it showed.** A process found its input by `stat`, which was then removed. Once rewound, it ended with status 0 and the result for no input.

**Cause.** Only the questions that succeed had to go home. The new host answered ENOENT from its leased view, so home never learnt that an owed file had been missed.

**Fix.** Under `--recover`, a threaded guest's `stat`, `access` and `readlink` go home whatever the answer is.

**Cost.** A trip for each that fails. That Python now ends, as [a process in C did](rewound-in-wait.md).

**Test.** `tests/cases/rewound-cached-miss`.
