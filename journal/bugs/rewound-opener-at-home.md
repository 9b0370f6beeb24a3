# A rewound process that has stored at home ends because another opens the file

Found with the attempt at [rewound-beside-opener](rewound-beside-opener.md), and caused by that of [rewound-other-store](rewound-other-store.md).

**Cause.** The keeper does not see stores at home. After a new writer, it cannot tell them from that one's.
To go on would risk a wrong result, which is worse.

**Open.** `tests/cases/rewound-opener-at-home` shows it.
