# A family that has been on the disk may no longer fit anywhere

The hang is mended. The shared memory is still lost, and turns are slow.

## How it shows
A parent and its child share 200 MB on a host of 500 MB, and their home is full. Both go to the disk while the host's owner needs the memory. When he has gone, one gets its memory back and waits for the other,
which stays on the disk. The same goes for a child that was [forked on the disk](fork-on-disk.md). They go on as soon as any node has room.

## Cause
Each body reads its own copy back, and Linux has no call that makes two processes share anonymous pages again. A guest that only slept was not put on the disk for a sibling's sake.

## Fix
Siblings take turns (`host/src/swaps.rs`). A guest on the disk that has got no room waits for as long as the disk would take for it, and a second at least. If siblings have slept or only polled meanwhile, and their memory
would be enough, they go to the disk one by one, the largest first, until it fits. Nobody else may have that room.

A job whose processes all wait for something else would swap for ever. So from the second on, the wait doubles with each swap after which nobody has computed, up to five minutes. Siblings that compute may be spinning, and make way after those five minutes.

## Test
`tests/cases/turns-on-disk`. `tests/cases/family-on-disk` is the same with 12 s to end in. It has passed ten times in ten, but took up to 9 s on a busy disk, so it keeps its mark.
Nothing tests the turns of siblings that compute.

## Cost
Writes to the host's disk, while a job has guests there that no node has room for. A guest that has made way is paused, and leaves if a place comes free. After a long sleep, the next turn can be five minutes away.

## Tried against the fix
A second engineer ran a forked pair of 215 MB that checks every word of its memory after each of several turns: once with a second thread, and once under strict overcommit. Both runs ended rightly, after some 50 s on busy cores.

## On cgroup v2
In an emulated machine, `turns-on-disk` failed before any turn: the owner took 22 MB/s, guests went to the disk at some 15 MB/s, and the child was killed. That is [a fast owner](fast-owner.md).
With an owner who stops at 256 MB, both went to the disk, took turns and ended, in one run on cgroup v2.

The run also showed that what a family shares is freed only as its last member goes to the disk. So for an owner, the disk is that many times slower.
