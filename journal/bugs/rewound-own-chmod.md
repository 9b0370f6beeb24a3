# A rewound process's own chmod hides another's append

**Found by** a model trying to break the fix of [rewound-other-mode](rewound-other-mode.md), which caused it.

**How it shows.** Once rewound, one thread sets the mode of an input. Another process appends to it. The main thread gets the new length, and ends with status 0. Without the `chmod` it ends by SIGPWR.

**Cause.** `Part::Rights` waives the whole status, though it changes only the mode, the owners and the time of change.

**Fix.** It waives only those three.

**Test.** `tests/cases/rewound-own-chmod`.
