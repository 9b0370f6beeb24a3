# A process that has to come home does not change places with a sibling

**Open.**

## How it shows
Two processes of 600 MB have two nodes of 1 GB. The one that is away has to come home for a write of 300 MB, and stands still on its idle host for as long as the other computes.

## Cause
The sibling [makes way](bug-waits-for-home.md) only for a node that has room, and the host has none until the first has left it.

## Why it is not mended
A move needs room for a whole copy before the old one ends. One of the two would have to go to its node's disk first, which placement never orders for this, and home cannot do at all.

## Test
`tests/cases/no-changing-places`, which is expected to fail.
