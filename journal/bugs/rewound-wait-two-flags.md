# A rewound process ends after a wait that looks for two flags

Found by a model trying to break the fix of [rewound-after-wait](rewound-after-wait.md), which leaves it.

**How it showed.** In each round of a wait, a thread missed `go`, opened one file, missed `stop` and opened another. `go` came, and the thread went on. After a rewinding it ended by SIGPWR, because `go` was there.
It lives if it does not look for `stop`.

**Cause.** `Findings::passed` keeps one input for each thread. The second open replaces the first, so `come_round` takes back only the miss of `stop`, and that of `go` stays owed.

**Fix.** It keeps the last 32 such inputs of each thread. An open takes back the misses that had come before the first open of the same input.

**Cost.** A round with more opens that each follow a miss still ends the process. [rewound-round-unowed](rewound-round-unowed.md) now holds for rounds of several files too, as at 1505b09d.

**Test.** `tests/cases/rewound-wait-two-flags`.
