# A rewound process ends because a file that it had waited for has come

**Found by** a model trying to break the fix of [rewound-file-appears](rewound-file-appears.md), which caused it.

**How it shows.** A threaded Python polls for a flag and reads a status file in each round. The flag comes, and the program computes on. When its host is lost, it ends by SIGPWR, though no file has changed since it last looked.

**Cause.** The open makes the misses before it owed, and `end_wait` drops only the later ones. So the second run must miss a file that the first had already found, which it never can.

**Open.** `tests/cases/rewound-after-wait` shows it. It passes at 1505b09d.
