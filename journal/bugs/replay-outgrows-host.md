# A replay was paused for ever on a host that was too small

## How it showed
A process had once had 700 MB, and 20 MB when it was lost. It was replayed on a host of 600 MB.

## Cause
Room was reserved for its last size, and a replay was never moved.

## Fix
Home notes the largest size that is reported after each image, and reserves that. A peak that falls between two reports still pauses the replay, which then [begins again elsewhere](replay-beside-idle-node.md).

## Test
`tests/cases/replay-outgrows-host`.

## Cost
None.

## Attacks
A second reader only read the fix, and found nothing.
