# A rewound process read newer bytes after a seek

Found by a model reading the fix of [rewound-other-input](rewound-other-input.md).

## How it showed
A rewound process sought to the end of its input, and later went back and read it. The file had been overwritten in between, and it ended with status 0 and the newer bytes.

## Cause
A file was owed until its position was where it had been. That says what has been read only if neither run has sought, or read at an offset.

## Fix
Home notes the descriptors on which either has happened, and a host names those for which it has answered such a call. They are owed until their close. So is a file that the first run had closed, and any that is still owed when the process leaves a host.

## Test
`tests/cases/rewound-after-seek`.

## Cost
Such a process is lost if the file changes while it is still open, even after it has read all again.
