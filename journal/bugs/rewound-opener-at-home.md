# A rewound process that has stored at home ends because another opens the file

Left by the fix of [rewound-beside-opener](rewound-beside-opener.md), and caused by that of [rewound-other-store](rewound-other-store.md).

**Cause.** The keeper does not see stores at home, and copies at most 1 MB of what a guest stores over. After a new writer, it cannot tell the others from that one's.
To go on would risk a wrong result, which is worse.

**Open.** `tests/cases/rewound-opener-at-home` shows it.
