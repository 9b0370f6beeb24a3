# A rewound process ends because another opens the file that it maps

**Found by** a model trying to break the fix of [rewound-other-store](rewound-other-store.md), which caused it.

**How it shows.** A rewound process has stored to a mapped file of 2 MB. Another opens that for reading and writing, as `numpy.memmap` does by default, and closes it. The first ends by SIGPWR.

**Cause.** Any new writer counts as a change, and a file of over 1 MB has no copy that could show otherwise.

**Why the fix stays.** Without it, such a process loads another's store and ends with status 0, which is worse. inotify does not say whether a writer has stored.
To tell would take a hash of each page, and a copy of each page before the process first stores to it. That was not tried.

**Open.** `tests/cases/rewound-beside-opener` shows it. It passes at 1505b09d.
