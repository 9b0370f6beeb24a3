# A family that has been on the disk may no longer fit anywhere

This is open.

## How it shows
A parent and its child share 200 MB on a host of 500 MB, and their home is full. Both go to the disk while the host's owner needs the memory. When he has gone, one gets its memory back and waits for the other,
which stays on the disk. The same goes for a child that was [forked on the disk](bug-fork-on-disk.md). They go on as soon as any node has room.

## Cause
Each body reads its own copy back, and Linux has no call that makes two processes share anonymous pages again. A guest that only sleeps is not put on the disk for a sibling's sake.

## Ways to a fix
Let guests that sleep take turns with those on the disk. That has not been tried.

## Test
`tests/cases/family-on-disk`, which is expected to fail.
