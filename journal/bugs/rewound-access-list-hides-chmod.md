# A rewound process's own access control list hides another's chmod

Left by the fix of [rewound-label-hides-chmod](rewound-label-hides-chmod.md), and shown by a model trying to break that. It breaks V13.

## How it shows
A process has seen a file's mode, and is rewound. Another makes the file executable, and a thread of the process sets an empty `system.posix_acl_access` on it, which changes no mode.
The process then gets the new mode from `stat`, and ends with status 0. Without the attribute it does not.

## Cause, from reading
Any attribute but one of `user.` counts as `Part::Attributes`, which waives mode and owners before the call is made, whatever it then does.

## Test
`tests/cases/rewound-access-list-hides-chmod`, expected to fail. It failed 8 of 8 runs.
