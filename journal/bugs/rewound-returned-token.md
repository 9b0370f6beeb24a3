# A rewinding misses another process that reads from its pipe and writes the same back

Found by the model that mended [rewound-taken-pipe](rewound-taken-pipe.md), whose sum is even then. inotify merges events and names no process, and an event counter raises none.

**Open.** `tests/cases/rewound-returned-token` shows it.
