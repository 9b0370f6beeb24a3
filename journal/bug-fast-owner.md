# An owner who takes memory at the machine's speed kills a guest

This is still open.

## How it shows
An owner takes 1,500 MB of 2 GB beside a guest of 800 MB. The guest is killed, though its home and another node have room for it.

## Cause
Without swap the kernel cannot reclaim a guest's memory, so roam has to free it first. The owner leaves under a second for that, in which a link of 1 Gbit/s carries about 100 MB.
The disk would have to take over 300 MB, from a runner that shares the owner's core.

## What was weighed
None of these was built.

| way | why not |
|---|---|
| Notice the owner sooner | The disk is too slow even so |
| Make the owner wait | It takes a limit on his cgroup, and he comes first |
| Keep guests' memory in shared mappings of a file, which the kernel can write out | `fork`, `madvise` and `mremap` would then give other results |
| Keep a copy of every guest on the disk | It writes for as long as guests compute, and still loses one that writes faster |

A swap file for guests alone would let the kernel do it at any speed. That is a setting of the whole machine.

## Test
`tests/cases/fast-owner`, which is expected to fail.
