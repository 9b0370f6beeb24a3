# A rewound process gets a newer mode

**Found by** a model testing recovery.

**How it shows.** After a `chmod +x`, the rewound process acts on the new mode and ends with status 0. So it did at 8b984cf8.

**Cause.** A `Finding` has only a length and a time of writing. By reading, the owner, the inode and the count of links can change unnoticed too.

**Fix.** The whole status is owed, of empty files too. Left out are the time of access and the blocks, which reading and writing back change, and [the length, links and times of a folder or a device](rewound-folder-times.md).
The process's own `chmod` and `chown` count among its own changes.

**Cost.** Another's `chmod`, `ln`, `mv` or `rm` of a file now ends a rewound process that still has to repeat a `stat` or `fstat` of it, and so does a flag that is touched or made anew.

**Test.** `tests/cases/rewound-other-mode`.
