# A rewound process ends because a log that it tested for had grown before the rewinding

Found by a model that was mending its kind of bug; [the rule for rewound processes](../cause-rewound-answers.md) says why it is left.

**Open.** `tests/cases/rewound-after-log-grew` shows it.
