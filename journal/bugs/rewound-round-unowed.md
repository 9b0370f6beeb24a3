# A rewound process finds a file that it had missed in a loop

Left by the fix of [rewound-after-wait](rewound-after-wait.md), which takes a loop that misses a flag and opens one file in each round for a wait. A program that uses the first answer, or counts the rounds, makes the same calls.
Its result is wrong only for somebody who saw that open before making the flag. To owe the miss ended every such wait, with no witness at all.

**Not built.** To owe the miss while the first round's descriptor is still open, as it is in the case. A close would bring the wrong result back.
And a Python loop with `f = open(...)` closes each file only after the next open, so it would end.

**Open.** `tests/cases/rewound-round-unowed` shows it. It fails at 1505b09d too.
