# A rewound process loads the store of a writer that took another's place

**Found by** a model trying to break the fix of [rewound-beside-opener](rewound-beside-opener.md), which brought it back. Just before that, the process ended by SIGPWR.

**How it shows.** Another has a file of 2 MB open for writing at the rewinding. The rewound process stores to it, and the other closes it. A third maps it and stores to it.
The rewound process loads those bytes, and ends with status 0. Without the first holder it ends by SIGPWR.

**Cause.** The close trips the wire. The comparison now passes, and `MappedInput::owe` sets a new wire, but keeps the count of writers from the rewinding. The third brings the count back to that, and so is not taken for a new writer.

**Fix.** That change is undone, since a rare death is better than wrong data.

**Test.** `tests/cases/rewound-later-holder`. It fails at 1505b09d too.
