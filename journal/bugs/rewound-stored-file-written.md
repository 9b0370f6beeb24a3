# A rewound process ends at another's write to a file that it maps

Found by a model that was mending its kind of bug; [the rule for rewound processes](../cause-rewound-answers.md) says why it is left.

**Open.** `tests/cases/rewound-stored-file-written` shows it.
