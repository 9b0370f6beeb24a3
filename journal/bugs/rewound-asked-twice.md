# A rewound process that had asked twice got a newer length

**Found by** a model reviewing a7a189b0, which had brought it.

**How it showed.** A process called `stat` on its input twice, 0.3 s apart, and started a thread. The input then grew. Once rewound, it ended with status 0 and the result for the new length.

**Cause.** A question that had been repeated for 0.1 s, with no open or read since, counted as a wait and was not owed.

**Fix.** That exception is deleted. No longer time or higher count would be exact: a program may use its first answer and then go on asking, which looks just like a wait.

**Cost.** A real wait can now end the process: [rewound-in-wait](rewound-in-wait.md).

**Test.** `tests/cases/rewound-asked-twice`.
