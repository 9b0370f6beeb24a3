# A rewound process read a newer input after renaming another file

Found by a model reading the fix of [rewound-own-write](rewound-own-write.md).

## How it showed
A rewound process renamed a checkpoint that had become due. Its input was then replaced, and it ended with status 0 and the newer bytes.

## Cause
Any change of a name waived all owed paths.

## Fix
It waives only the paths that the call names, what lies under them, and their folders.

## Test
`tests/cases/rewound-after-rename`.

## Cost
Paths were at first compared as text, which caused [rewound-own-rename](rewound-own-rename.md).
