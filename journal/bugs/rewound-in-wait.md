# A process that is rewound in a wait for a file can end by SIGPWR

**Found by** a model that was mending [rewound-asked-twice](rewound-asked-twice.md), of whose fix this is the cost.

**How it shows.** A process polls with `stat` or `access` until a file goes or grows, and is rewound. If the file does so before the process has asked as often again, that ends by SIGPWR. At 8b984cf8 the case was recovered.

**Cause.** By [the rule for rewound processes](../cause-rewound-answers.md) each answer is owed. No call shows whether the program has used the earlier ones.

**Open.** An exception for repeated questions was tried, and gave wrong results.

**Test.** `tests/cases/rewound-in-wait`, expected to fail. It was the third form of `rewound-other-answer`.
