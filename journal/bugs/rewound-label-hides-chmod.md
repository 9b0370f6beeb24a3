# A rewound process's own extended attribute hides another's chmod

Found by a model trying to break the fix of [rewound-utime-hides-swap](rewound-utime-hides-swap.md). It breaks V13. 06973583 has it too.

## How it shows
A process has seen a file's mode, and is rewound. Another makes the file executable, and a thread of the process sets `user.label` on it.
The process then gets the new mode from `stat`, and ends with status 0. Without the attribute it ends by SIGPWR.

## Cause, from reading
`FileChange::of` takes any `setxattr` for `Part::Attributes`, which waives mode and owners. An access control list changes the mode, but an attribute of `user.` changes only the time of change.

## Fix
An attribute of `user.` waives only the times. Its cost is that another's chmod now ends such a process by SIGPWR. Any other attribute still hides that, since it may hold rights.
The first try changed nothing: `Packet::text_at` found only a text at the start of a span, and the name shares the path's.

## Test
`tests/cases/rewound-label-hides-chmod`. It failed 8 of 8 runs without the fix.
