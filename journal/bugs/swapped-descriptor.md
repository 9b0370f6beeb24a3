# The keeper could be made to read its own `/proc` for a process

## How it showed
A process read on in its `/proc/PID/stat`, while a child that shared its descriptors kept swapping that for the keeper's. It was shown the keeper's addresses.

## Cause
Before a move the keeper reads the rest of such a text through a duplicate of the descriptor. It had checked the descriptor, but not the duplicate.

## Fix
It checks the duplicate too. If that is of another file, the move is refused.

## Test
`tests/cases/swapped-descriptor`.

## Cost
None.

## Attacks
A process that was half-way through its `stat`, `status` or `maps` still moved and read on, whether confined or not.
