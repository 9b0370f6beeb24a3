# A rewound process ends when a file that it has only tested for grows

Found by a model trying to break the fix of [rewound-other-status](rewound-other-status.md).

## How it showed
A process with two threads asked by `stat` whether a log exists, as `os.path.exists` does, and was rewound. A line was added to the log, and at its next `stat` the process ended by SIGPWR: "/home/log, which it had read, has changed since".
It makes no difference whether the line comes before the host's loss or after it, or from the process's own child. It goes on if the log stays as it is, and in every form before 33e85b75.

## Cause
`follow_length` owes a process every length that `stat` has given it, and `Lengths::settle` takes growth for a change. Only the process's own calls are excused.

## Test
`tests/cases/rewound-beside-growing-log`. Open.
