# A process that had called `stat` on 5,000 files was not rewound

Found by a model testing the fix of [rewound-other-status](rewound-other-status.md), which caused it.

**How it showed.** The process ended by SIGPWR although no file had changed, in 2 runs of 2.

**Cause.** Only 4,096 lengths were remembered, and one more counted as an effect.

**Fix.** 65,536 are remembered, and further ones are not owed. The first run had no effect, so a newer length is one that a paused process gets natively. A larger limit alone would only have moved the loss.

**Cost.** Some 10 MB of the keeper's for each image of such a process, and a lookup for each path at a rewinding.

**Test.** `tests/cases/rewound-after-many-stats`.
