# A rewound process gets newer bytes through a mapping

Found by a model trying to break the fix.

## How it showed
A process maps its input before its image, and copies from it afterwards. The file is then overwritten in place: before the loss for `MAP_SHARED`, or after the rewinding for either kind of mapping. The process ends with status 0 and the newer bytes.

Both forms failed 2 runs of 2, as on b1890f55. It is right without the change, and the shared form without the loss.

## Cause
By reading: `confirm_inputs` knows only opens and descriptors. Loads from a shared mapping count as harmless, and no mapped file is owed after a rewinding.

## State
Open. `tests/cases/rewound-other-mapping` shows it, and is expected to fail.
