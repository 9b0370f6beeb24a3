# A rewound process gets newer bytes through a mapping

Found by a model trying to break the fix.

## How it showed
A process maps its input before its image, and copies from it afterwards. The file is then overwritten in place: before the loss for `MAP_SHARED`, or after the rewinding for either kind of mapping. The process ends with status 0 and the newer bytes.

Both forms failed 2 runs of 2, as on b1890f55. It is right without the change, and the shared form without the loss.

## Cause
By reading: `confirm_inputs` knows only opens and descriptors. Loads from a shared mapping count as harmless, and no mapped file is owed after a rewinding.

## Fix
With each image of a threaded process, home notes the length and time of the data files that it maps (`recovery/mapped_inputs.rs`). A rewinding is refused if one has changed.
Afterwards they are looked at before each call until they are unmapped, since nothing shows which bytes have been loaded.
Stopping at the second run's first effect was rejected: the clock has jumped, so a timed report can come long before the load.

## Test
`tests/cases/rewound-other-mapping`. `rewound-own-store` shows that a process's own store does not end it.

## Cost, and what is left
A rewound process with such a mapping pays a `statx` for each file at each call, and is followed at home. That was not measured. It ends by SIGPWR whenever another changes that file in place, however much later.
See [rewound-other-library](rewound-other-library.md) for installed files, and [rewound-other-status](rewound-other-status.md) for writable shared mappings.
