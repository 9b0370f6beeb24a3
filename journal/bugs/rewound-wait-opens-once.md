# A rewound process ends after a wait in which it opened a file once

Left by the fix of [rewound-after-wait](rewound-after-wait.md). It passes at 1505b09d, and is a cost of [rewound-file-appears](rewound-file-appears.md).

A thread misses a flag, opens a new file or starts a thread, and asks again until the flag is there. A program that uses the first answer makes the very same calls, and would get a wrong result if this one went on. That is worse, so both end.

Its case shows that: if the `read` there went to another buffer, the program would print its first answer, and no call would differ but in an address.
Only the old ENOENT suits both, and [that is wrong beside a clock](rewound-file-appears.md): a wait with a deadline would time out although its flag had come in time.

**Open.** `tests/cases/rewound-wait-opens-once` shows it.
