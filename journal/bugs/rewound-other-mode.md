# A rewound process gets a newer mode

**Found by** a model testing recovery.

**How it shows.** After a `chmod +x`, the rewound process acts on the new mode and ends with status 0. So it did at 8b984cf8.

**Cause.** A `Finding` has only a length and a time of writing. By reading, the owner, the inode and the count of links can change unnoticed too.

**Open.** `tests/cases/rewound-other-mode` failed 3 of 3 runs, and passes with `CONTROL=1`.
