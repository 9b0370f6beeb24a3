# A rewound process loads the newer store of an earlier holder

Left by the fix of [rewound-other-store](rewound-other-store.md). A process that had the file open at the rewinding is in the count already, or shares the very same open file by a fork.
To distrust every count above one would end a process that maps its own file twice at its first store.

**Open.** `tests/cases/rewound-earlier-holder` shows it.
