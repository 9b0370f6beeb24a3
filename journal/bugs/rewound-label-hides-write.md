# A rewound process's own extended attribute hides another's write

Found by a model trying to break the fix of [rewound-label-hides-chmod](rewound-label-hides-chmod.md). It breaks V13, and did so before that fix too.

## How it shows
A process has read a file, and is rewound. One of its threads sets `user.label` on the file, and another process then overwrites that with as many bytes.
The process reads the new bytes, and ends with status 0. It gets another's new time of modification likewise. Without the attribute it ends by SIGPWR.

## Cause, from reading
The attribute counts as `Part::Times`, for which `OwedInputs::waive` drops the file's owed reads and opens. But it leaves the time of modification alone, which could still show the write.
[rewound-own-open](rewound-own-open.md) has the same result for a process that does set the times.

## Test
`tests/cases/rewound-label-hides-write`, expected to fail. It failed 8 of 8 runs.
