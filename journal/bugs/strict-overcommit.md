# A guest is killed on a host that is near its limit under strict overcommit

## How it shows
A guest has nowhere to go when the owner's memory grows. It is not put on the disk, and the kernel kills it.

## Cause
Memory that goes to the disk is unmapped, and under strict overcommit the kernel may refuse to map it again, which would lose the guest. So [no step was made](no-disk-kills.md) with less than 256 MB left to commit.

## Fix
Moving a mapping commits nothing, so the kernel does not refuse that. Under strict overcommit the old mapping now stays until the new one exists (`Chunk` in `host/src/body/paging.rs`):
- On the way out, the file is mapped elsewhere, and then moved over the memory.
- On the way back, the file's mapping is moved aside before the memory is grown over its place, and is moved back if that is refused.

A refusal then leaves the guest whole, and the step is tried again. So the margin of 256 MB has gone. Such a chunk spans 16 MB at most, holes included, since it is committed twice for a moment.

## Test
`tests/cases/strict-overcommit`. It covers the host's `overcommit_memory` with a file, so roam takes this path, and the kernel refuses nothing.

Real refusals were tried by hand in the emulated machine of `tests/cases/cgroup2.sh`, with `overcommit_memory` at 2. A guest of 150 MB went to the disk with some 100 MB left to commit. With none left it was refused 20 times on its way back,
and when the limit was raised it came back with its memory right.

## Cost
Under strict overcommit, a step takes up to four stops of the guest instead of one.

## What is left
A guest that may not map another 16 MB, beside what the kernel keeps back, still cannot go to the disk. The owner's own allocations are then refused too, but he can fill what he has already.

## Tried against the fix
A second engineer ran a guest that checks every word of its memory: dense, sparse, read-only and `MAP_NORESERVE` mappings, a heap, and twenty small ones. On a host that was made to believe in strict overcommit, it went
to the disk, ran a handler there, and came home, with and without threads. A forked pair of such guests took turns there. No word was wrong. The kernel refused nothing in these runs.
