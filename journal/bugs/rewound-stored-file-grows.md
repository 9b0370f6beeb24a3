# A rewound process ended at an append to a file that it had stored to

Found by a model testing the fix of [rewound-other-status](rewound-other-status.md), which caused it.

**Cause.** The append made the keeper compare the file with a hash from before the process's own stores.

**Fix.** A file that grows after the process may have stored to it is no longer owed. Hashing again after each store was rejected, since those at home are not seen.

**Cost.** A rewrite that leaves such a file longer passes for an append, and later writes to it go unnoticed.

**Test.** `tests/cases/rewound-stored-file-grows`.
