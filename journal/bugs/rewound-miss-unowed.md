# A rewound process finds a file that was missing, if only a position had shown its progress

Left by the fix of [rewound-file-appears](rewound-file-appears.md). A position, CPU time or another thread's open can also show that a process is past a question. But so they do beside a thread that is only waiting for a flag.

**Not built.** To take a read or a seek for going on. A thread that follows a log until a flag comes makes the same calls, and would end as in [rewound-wait-opens-once](rewound-wait-opens-once.md).
CPU time would still show the same progress with no call at all.

**Open.** `tests/cases/rewound-miss-unowed` shows it.
