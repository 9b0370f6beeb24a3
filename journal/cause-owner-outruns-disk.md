# An owner who outruns the disk: either he waits or a guest dies

**No cure was found.** This is the argument that none exists while the owner comes first. `tests/cases/fast-owner` stays marked, and [its entry](bugs/fast-owner.md) has what was done to make it rare.

## The argument
A host has F bytes free, and a guest whose memory exists nowhere else. The owner takes W bytes, more than F, at r bytes a second. The disk and the link together carry d bytes a second.

1. roam cannot know beforehand. Until his first store, an owner who will take W looks like one who will not. A reservation is no sign: browsers and virtual machines reserve more than the machine has.
2. He is done after W / r. By then W − F bytes of the guest must have left the memory, and at most d × W / r can have. Compression adds nothing for random numbers.
3. So if d / r is less than 1 − F / W, then at some moment a page is wanted that is not free. Either the owner waits for it, or some of the guest's memory is lost.

In the case, W is 1,500 MB and F about 1,150 MB, so the disk needs a quarter of the owner's speed even if roam reacts at once. Huge pages are filled at 10 GB/s, and a desktop's disk writes 0.1 to 2 GB/s.
Faster notice, as by a cgroup's threshold, would move that line, but cannot remove it.

## The ways round its premises
| way | why it is not the default |
|---|---|
| Lend only what the owner will never take | He may take all, so no guest could come |
| Keep a copy elsewhere | A guest can write faster than d too, so the copy is old. To go on from an old copy, its calls must be replayed. That is `--recover`, which costs a log and [cannot replay every program](../docs/recovery.md) |
| Hold guests to writing at d, so that the copy is always fresh | Any program that sweeps its arrays would run at the speed of the disk |
| Make the owner wait, by a limit on his cgroup or by [the brake](cause-unbraked-growth.md) | It breaks the rule that he comes first. His programs would stand still for a daemon that may be late or dead, and the brake would need them traced |
| Let the kernel make him wait | That is swap, and it works: in a probe on Linux 6.1 with a disk of 20 MB/s the guest lived, and the owner took 14.6 s instead of 2.9 s. But swap is a setting of the whole machine. It would also put the owner's own memory on the disk, which its administrator may have ruled out |

roam does not forbid its guests to swap. So the loss needs a host without swap, or with too little, and an administrator who prefers the wait can have it by adding some.

## What would refute it
A way to have W − F bytes of a guest safe before the owner's first store, which is exact for every program and does not slow a guest that rewrites its memory.

## Second reading
By reading. **The argument holds**, given that the owner never waits: it only counts bytes. Swap for the guests alone was considered, and needs a limit on every other cgroup of the machine.
Killing the guest is a loss that its parent is told of, and under `--recover` costs only time. The argument does not show that roam saves every guest that could be saved.
