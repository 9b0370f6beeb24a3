# A rewound process ends by SIGPWR if a file that it has only tested for with `stat` has changed its length between that test and the rewinding

Found by a model that was mending its kind of bug; [rewound-beside-growing-log](rewound-beside-growing-log.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/rewound-after-log-grew` shows it.
