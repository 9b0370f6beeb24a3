# A rewound process found a file that was missing

**Found by** a model that was mending its kind of bug.

**How it showed.** A process found no input, and went on to open another file. The input was then made. Once rewound, it ended with status 0 and the result for that input.

**Cause.** Only the files that it had found were owed.

**Fix.** A failed `stat`, `access`, `readlink` or open is owed too, once its thread has opened a new file or started a thread. If the thread finds the file before that, it was only waiting.

**Not chosen.**
- To owe every miss would end each process that is rewound in a wait for a flag, as soon as the flag is made.
- To give the old ENOENT again would be wrong with no witness at all, since a clock or a listing can show the second run that it is out of date.

**Cost.** A process that looks for a stop file between its inputs ends by SIGPWR if that file is there before it has got as far again. Each open of a threaded guest costs home a few more looks at `/proc`, which was not timed.

**Tests.** `tests/cases/rewound-file-appears`. Left is [rewound-miss-unowed](rewound-miss-unowed.md).
Five cases had demanded this very bug, by acting on a flag that the first run had missed before its mark: `rewound-after-rename`, `-append-hides-write`, `-stored-file-grows`, `-stored-file-written` and `-beside-growing-log`.
In each, a second thread now waits for the flag and then does the same.
