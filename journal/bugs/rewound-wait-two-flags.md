# A rewound process ends after a wait that looks for two flags

Found by a model trying to break the fix of [rewound-after-wait](rewound-after-wait.md), which leaves it.

**How it showed.** In each round of a wait, a thread missed `go`, opened one file, missed `stop` and opened another. `go` came, and the thread went on. After a rewinding it ended by SIGPWR, because `go` was there.
It lives if it does not look for `stop`.

**Cause.** `Findings::passed` keeps one input for each thread. The second open replaces the first, so `come_round` takes back only the miss of `stop`, and that of `go` stays owed.

**Open.** `tests/cases/rewound-wait-two-flags` shows it. It passes at 1505b09d.
