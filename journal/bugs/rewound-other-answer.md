# A rewound process missed a file that it had found

**Found by** a model that was mending [rewound-other-status](rewound-other-status.md).

**How it showed.** A process found its input by `access`, which was then removed. Once rewound, it ended with status 0 and the result for no input.

**Cause.** Only lengths were owed.

**Fix.** By [the rule for rewound processes](../cause-rewound-answers.md) it may go on asking, but ends at its next effect unless the file has come back.

**Test.** `tests/cases/rewound-other-answer`.
