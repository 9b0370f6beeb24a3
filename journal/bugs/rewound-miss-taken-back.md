# A later wait takes back a miss that a rewound process had used

**Found by** a model trying to break the fix of [rewound-wait-two-flags](rewound-wait-two-flags.md), which brought it back. Just before that, the process ended by SIGPWR.

**How it shows.** A process misses a flag, keeps that answer, and opens its input. It misses another file and opens another input. Only then does it wait for the flag, and open its first input in each round.
Once rewound, it finds the flag at the first question, and ends with status 0. It ends by SIGPWR if the wait opens nothing.

**Cause.** `Findings::come_round` takes any of the last 32 opens for the start of a round, although what came between is not repeated. That widens [rewound-round-unowed](rewound-round-unowed.md).

**Fix.** The misses before an open are taken back only once the thread has also opened again every input to which it has gone on since. A wait for two flags does that in its second round.

**Cost.** A wait whose first round also missed a further file and then opened one that no later round opens ends by SIGPWR again. It makes the same calls as the case.

**Not built.** To count an open that no miss came before as work in between. A wait whose first round loads a module would end, and work that makes no call would still be unseen. That is left to [rewound-round-unowed](rewound-round-unowed.md).

**Test.** `tests/cases/rewound-miss-taken-back`. It fails at 1505b09d too.
