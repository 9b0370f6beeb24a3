# A rewound process finds a file that was missing

Found by a model that was mending its kind of bug; [the rule for rewound processes](../cause-rewound-answers.md) says why it is left.

**Open.** `tests/cases/rewound-file-appears` shows it.
