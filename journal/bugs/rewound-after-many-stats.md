# A process that had called `stat` on 5,000 files was not rewound

Found by a model testing the fix of [rewound-other-status](rewound-other-status.md), which caused it.

**How it showed.** The process ended by SIGPWR although no file had changed, in 2 runs of 2.

**Cause.** Only 4,096 lengths were remembered, and one more counted as an effect.

**Fix.** 65,536 are remembered. For a time further ones were not owed, which allowed [a wrong result](../cause-rewound-answers.md). Now one more is an effect, and so brings an early image.

**Cost.** An estimated 25 MB of the keeper's at that limit, for each image.

**Test.** `tests/cases/rewound-after-many-stats`.
