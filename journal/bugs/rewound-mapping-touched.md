# A rewound process ends when a file that it maps is touched or grows

Found by a model trying to break the fix of [rewound-other-mapping](rewound-other-mapping.md).

## How it showed
A process was rewound and read its mapping again. It then ended by SIGPWR after its own `utimensat` of that file, after its own `truncate` to a greater length, and after another's append. No byte of the file's old contents had changed.
Each form failed 2 runs of 2, and passed in one at b1890f55. It goes on without the change.

## Cause
By reading: `review_mapped` compares the file's length and time for as long as it is mapped. `review_inputs` in `process/owed_inputs.rs` excuses only the calls in `WRITES`, which lacks these two, as well as `copy_file_range` and `splice`.

## State
Open. `tests/cases/rewound-mapping-touched` shows it, and is expected to fail.
