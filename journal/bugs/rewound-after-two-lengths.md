# A rewound process gets the second of two lengths for both

**Found by** a model trying to break the fix.

**How it showed.** A process called `stat`, the file grew, it called `lstat` and was rewound. Its first call then gave the new length, and it ended with status 0 and another result.

**Cause.** `Lengths::add` keeps only the latest length, which `keep_outdated` finds up to date.

**Fix.** Each answer is owed, in its order, by [the rule for rewound processes](../cause-rewound-answers.md), which also has the cost.

**Test.** `tests/cases/rewound-after-two-lengths`.
