# A temporary file frees a rewound process of all that it is owed in a folder

**Found by** a model trying to break the fix of [rewound-file-appears](rewound-file-appears.md), which caused it.

**How it shows.** Once rewound, one thread calls Python's `TemporaryFile` in the folder of an input. Another process appends to the input. The main thread gets the new length, and ends with status 0. Without the temporary file it ends by SIGPWR.

**Cause.** `follow_input` calls `waive_under` with the path of each open for writing. With `O_TMPFILE` that is the folder's.

**Fix.** Such an open waives only the misses of that very path, since all that it can have done is to make the file.

**Test.** `tests/cases/rewound-own-tmpfile`.
