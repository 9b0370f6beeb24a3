# A rewound process ends when a file that it has stored to grows

Found by a model trying to break the fix of [rewound-other-status](rewound-other-status.md).

## How it showed
A process was rewound, read its shared mapping again and stored to it. Another appended a line to the file, and it ended by SIGPWR. It goes on without the line, and with it before 33e85b75.

## Cause
After a `write`, `is_intact` compares the file with a hash from before the process's own stores.

## Test
`tests/cases/rewound-stored-file-grows`. Open.
