# A process is not rewound after a look at many files

Found by a model trying to break the fix of [rewound-other-status](rewound-other-status.md).

## How it showed
A process with racing threads called `stat` on 5,000 files, none of which changed. Then its body was killed, and it ended by SIGPWR. It is rewound after a look at one file, and after 5,000 before 33e85b75.

## Cause
`Lengths::add` has room for 4,096 paths, and `note_length` counts one more as an effect.

## Test
`tests/cases/rewound-after-many-stats`. Open.
