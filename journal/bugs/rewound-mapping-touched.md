# A rewound process ends when a file that it maps is touched or grows

Found by a model trying to break the fix of [rewound-other-mapping](rewound-other-mapping.md).

## How it showed
A process was rewound and read its mapping again. It then ended by SIGPWR after its own `utimensat` of that file, after its own `truncate` to a greater length, and after another's append. No byte of the file's old contents had changed.
Each form failed 2 runs of 2, and passed in one at b1890f55. It goes on without the change.

## Cause
By reading: `review_mapped` compares the file's length and time for as long as it is mapped. `review_inputs` in `process/owed_inputs.rs` excuses only the calls in `WRITES`, which lacks these two, as well as `copy_file_range` and `splice`.

## Fix
A new length or time now only makes the keeper compare the file's old extent with its hash: that of the body's copy, or one taken at the rewinding. The calls by which a process changes a file itself are in one table
(`recovery/own_changes.rs`), which also has those that take a path. Excusing all growth without a comparison was rejected, since `echo longer >input` looks the same.

## Test
`tests/cases/rewound-mapping-touched`.

## Cost, and what is left
The process waits for one reading of the file after each change. A shared mapping of over 256 MB has no hash, nor has one in a job that watches for reads, so a touch still ends those.
