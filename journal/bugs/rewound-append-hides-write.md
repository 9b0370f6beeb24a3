# An append hides later writes from a rewound process

**Found by** a model trying to break the fix.

**How it showed.** A rewound process had stored to a mapped file. Another appended, and a second later wrote within it. The process loaded the new bytes and ended with status 0. Without the append it does not.

**Cause.** `is_intact` gives `None` for a longer file, and `review` then forgets the mapping.

**Fix.** No mapping is forgotten while it is mapped. The keeper copies a writable one of up to 1 MB at the rewinding, strikes out the bytes that the guest stores, and compares the rest after each change.

**Cost.** Up to 2 MB for each such file. An append ends a process that has changed a larger file, or has stored at home.

**Test.** `tests/cases/rewound-append-hides-write`.
