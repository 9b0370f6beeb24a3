# An owner who takes memory at the machine's speed kills a guest

Why it cannot be cured: see [cause-owner-outruns-disk.md](../cause-owner-outruns-disk.md). What follows is from before that.

This is mended where the disk is fast enough, and otherwise still open.

## How it showed
An owner takes 1,500 MB of 2 GB beside a guest of 800 MB. The guest was killed, though its home and another node had room for it.

## Cause
Without swap the kernel cannot reclaim a guest's memory, so roam has to free it first. The owner leaves about a second for that, in which a link of 1 Gbit/s carries about 100 MB.
The disk can do it, but was begun too late and went too slowly:
- The owner's growth counted only once it had lasted for two periods of a second.
- The guest has to run for each step of 16 MB. Beside a busy owner, each step waited 200 to 400 ms until the guests' idle priority was lifted.

## Fix
Growth in two ticks running, which is 200 ms, counts too (`surge` in `sched/src/node/capacity.rs`). If half of the reserve would be in use within a second at that pace, guests go to the disk.
For as long as one is on its way there for that reason, the idle priority is lifted at once, within the usual ration (`Terms::is_urgent`, `Watchdog::rush`).

## What is left
The guest dies if the disk cannot take the missing memory in the time that the owner leaves, or if he fills the machine within two ticks. Ticks are 500 ms apart while he uses every core.

| way | why not |
|---|---|
| Give up each step's memory before the disk has it | The kernel soon holds a writer to the disk's speed, the sooner the less is free. And a failing disk would lose the memory |
| Make the owner wait | It takes a limit on his cgroup, and he comes first |
| Keep guests' memory in shared mappings of a file, which the kernel can write out | `fork`, `madvise` and `mremap` would then give other results |
| Keep a copy of every guest on the disk | It writes for as long as guests compute, and still loses one that writes faster |

None of these was built. A swap file for guests alone would let the kernel do it at any speed. That is a setting of the whole machine.

## Test
`crates/sched/tests/owner.rs`, and `tests/cases/fast-owner`. The case has passed five times in five, on cgroup v1 with a disk of 1.2 GB/s. It keeps its mark, since it depends on the speed of the disk.

## Cost
An owner who grows fast, and then stops, can send guests to the disk that would have fitted. They come back or move. He shares his cores with guests while they go there. `Terms` has changed, and stays on one node.

## Attacks
A second reader had an owner take and free 700 MB over and over, on a host of 2 GB with a guest of 600 MB. Nobody was killed, as a plain program or as the host's own job.
But the guest, which had been told to stay there, stood still on the disk for as long as that went on. Before the fix it kept running, since the reserve was never touched.
The owner had 79 to 90% of his core, against 91 to 96% before. Such growth looks the same as that of an owner who goes on, and a death is worse than a pause, so the fix stays.

From reading: the first 200 ms of a rush can pass before the watchdog counts it. So while the owner is nearly out of memory and a guest is on its way to the disk, lifts can exceed their ration.
