# A rewound process ended at an append to a file that it had stored to

Found by a model testing the fix of [rewound-other-status](rewound-other-status.md), which caused it.

**Cause.** The append made the keeper compare the file with a hash from before the process's own stores.

**Fix.** The comparison leaves out the bytes that the process has stored. A first fix no longer owed a file that had grown, which caused [rewound-append-hides-write](rewound-append-hides-write.md). That entry has the limits.

**Test.** `tests/cases/rewound-stored-file-grows`.
