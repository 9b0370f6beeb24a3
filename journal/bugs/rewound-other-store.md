# A rewound process loads another's newer store

Found by a model that was mending its kind of bug; [the rule for rewound processes](../cause-rewound-answers.md) says why it is left.

**Open.** `tests/cases/rewound-other-store` shows it.
