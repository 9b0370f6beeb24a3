# A rewound process gets the length of a file that changed after the rewinding

**Found by** a model trying to break the fix.

**How it showed.** The file was replaced or grew after the rewinding. The process ended with status 0 and another result than it had had.

**Cause.** `keep_outdated` drops each length that is right at the rewinding.

**Fix.** An answer is owed until it has been given again, by [the rule for rewound processes](../cause-rewound-answers.md), which also has the cost. That includes `fstat` and the time of writing.

**Test.** `tests/cases/rewound-later-length`.
