# Without a daemon, a guest stays on the disk after its owner's need has passed

Found by a model trying to break the fix.

## How it showed
A host without a daemon had 30 MB free beyond its reserve. Its owner took 70 MB for 3 s. A guest that was too large for its home still stood still 50 s later. In the last release it goes on.
One that fits goes home instead.

## Cause
`watch_owners_memory` in `crates/host/src/unattended.rs` lets guests come back only if half the reserve would be free as well. That can be more than was free while they ran.

## Fix
Guests come back when the memory that they have given up is free beside the reserve. A least stay of 10 s, and no margin of memory, keeps them from going to and fro.

## Test
`tests/cases/stays-on-disk-without-daemon`.

## Cost
Without a daemon, even a brief need of the owner's keeps guests on the disk for 10 s.
