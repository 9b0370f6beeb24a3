# A rewinding misses another process that reads from its pipe and writes the same back

Found by the model that mended [rewound-taken-pipe](rewound-taken-pipe.md), whose sum is even then. inotify merges events and names no process, and an event counter raises none.

**Tried in a probe, and not built.** fanotify merges events only within one process, and without privilege it gave two for a pipe that two processes had used (Linux 7.3).
But a user may have only 128 of its groups, and each image would need one that stays unread. It refused an event counter with EACCES.

**Not built.** To refuse a rewinding while a pipe holds bytes. That would pass the case, but not once the process had read them back, and it would end any runtime that is lost just as it wakes a thread.

**Open.** `tests/cases/rewound-returned-token` shows it.
