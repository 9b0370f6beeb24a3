# A rewound process ends because a file that it had waited for has come

**Found by** a model trying to break the fix of [rewound-file-appears](rewound-file-appears.md), which caused it.

**How it shows.** A threaded Python polls for a flag and reads a status file in each round. The flag comes, and the program computes on. When its host is lost, it ends by SIGPWR, though no file has changed since it last looked.

**Cause.** The open makes the misses before it owed, and `end_wait` drops only the later ones. So the second run must miss a file that the first had already found, which it never can.

**Fix.** A thread that misses the file again, and then opens the same input again, has come round a loop. The misses before its first open are then no more owed than those before the later opens already were.
And once any thread has found the file, no other thread's later open makes its misses owed, since the file was made before anybody could see that open. That is how a pool of threads polls.

**Not chosen.**
- To undo the earlier fix. That would bring back a wrong result for every program that looks for a file once, or for a stop file between its inputs. Wrong data is worse than an end by SIGPWR after a host's loss.
- To forgive every miss that is repeated. A program that looks for a stop file at each line of its inputs would get the wrong result again.

**Cost.** A program that makes the calls of such a wait, but uses the first answer, [can get another](rewound-round-unowed.md), as at 1505b09d.

**Test.** `tests/cases/rewound-after-wait`. Left is [rewound-wait-opens-once](rewound-wait-opens-once.md).
