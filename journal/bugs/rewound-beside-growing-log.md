# A rewound process ended because a log that it tested for had grown

Found by a model testing the fix of [rewound-other-status](rewound-other-status.md), which caused it.

**How it showed.** A process that only asked whether a file exists ended by SIGPWR after an append, even its own child's.

**Cause.** Each length stayed owed until the process had asked as often again, however much later.

**A failed fix.** Lengths were compared only once, at the rewinding. That gave wrong results ([one](rewound-later-length.md), [two](rewound-after-two-lengths.md)), and was undone.

**Open.** `tests/cases/rewound-beside-growing-log` shows it, and [the rule for rewound processes](../cause-rewound-answers.md) says why it is left.
