# A rewound process ends by its own rename through a link

Found by a model trying to break the fix of [rewound-after-rename](rewound-after-rename.md).

## How it showed
A process that had polled `input` was rewound. It renamed `here/next` to `here/input`, where `here` is a link to its folder, opened `input` again, and ended by SIGPWR.
It failed 2 runs of 2, and passed in one at b1890f55. It goes on if it renames without the link.

## Cause
By reading: the second run polls less often, so opens are still owed. `waive_name` in `recovery/inputs.rs` compares paths as they are written, and does not see that the process has changed this one itself.

## Fix
Each step of an owed path that has the changed name is waived if its folder is the same inode.

## Test
`tests/cases/rewound-own-rename`.

## Cost
While paths are owed, each change of a name waits for a few lookups on another thread.
