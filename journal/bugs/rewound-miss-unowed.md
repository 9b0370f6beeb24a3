# A rewound process finds a file that was missing, if only a position had shown its progress

Left by the fix of [rewound-file-appears](rewound-file-appears.md). A position, CPU time or another thread's open can also show that a process is past a question. But so they do beside a thread that is only waiting for a flag.

**Open.** `tests/cases/rewound-miss-unowed` shows it.
