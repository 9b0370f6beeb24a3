# A rewound process's own utime hides another's rename or chmod

**Found by** a model trying to break the fix of [rewound-own-utime](rewound-own-utime.md), which left it.

**How it shows.** Another renames a longer file over the input of a rewound process, or makes that executable. One thread of the process sets the time of access, and another repeats a `stat`.
That gives the new length or mode, and the process ends with status 0. Without the `utimensat` it ends by SIGPWR.

**Cause.** For `Part::Times`, `OwedFindings::settle` compares only the length, and `Status::is_resized_from` does so only if the inode is the same.

**Fix.** After its own change of times, all of the status but the times is still owed. After a change of an extended attribute, or of both times and rights, the mode and the owners are waived too.

**Cost.** Another's rename, `chmod` or `link` now ends such a process, as it does any other.

**Test.** `tests/cases/rewound-utime-hides-swap`. It fails at 1505b09d too.
