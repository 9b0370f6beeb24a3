# A rewound process can get a newer answer on whether a file exists, on its times, or from `fstat`. Once it has stored to shared memory or is at home, it can also load another's newer store, or a rewrite that lengthens the file, through a mapping that it may write

Found by a model that was mending its kind of bug; [rewound-other-status](rewound-other-status.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/rewound-other-answer` shows it.
