# Memory: processes that are all half grown, and guests on the disk

The rules are in [docs/placement.md](../docs/placement.md). [The grants' journal](grants.md#memory) tells of what came before.

## The problem
Twenty-four numpy processes set up for 3 s and then take 600 MB each, on three one-core nodes of 1 GB. One at a time they fit easily. In 4 runs of 40, one was killed.

A trace of the job's orders showed how. While they load their libraries they mostly wait for home, so each host takes four or five. They then grow side by side until
every node is full and none has finished. That is a deadlock as in any textbook: each holds memory, waits for more, and nothing takes memory away. The rule that breaks
stalls then released one at home, held it at the next sample, and released it again, until the kernel killed it. On a host the same pair of orders ran 1,500 times a second.

## What was weighed
| cure | result |
|---|---|
| Admit fewer, by counting a starting process as a full core | 36 of 38 runs failed. Two are enough for a deadlock, and they then grow in step |
| Hold home's processes while another returns | 10 of 31 failed |
| The banker's algorithm | It needs each process's largest size, which is just what is unknown. Without that, only one grower on a node is safe, and an interpreter that gains a page a second is a grower |
| Never release at a full home, and hold nothing twice | No kill, but 1 run of 9 stood still for good. That is the deadlock without its disguise |
| **The same, and take memory away: the smallest paused guests go to the disk** | 30 of 30 passed, in 43 to 52 s |

Only the last removes one of the deadlock's conditions. A host now always finishes its largest guest, if that fits it at all, and then the next. So hosts come free, and home, which has no
disk, only has to wait for them. A guest that is too large for its host goes to the disk too, which lets it change places with smaller ones that fill its home.

The banker's order is kept as a guess. Guests that have waited go on largest first, only when the others have stopped growing, and only as many as could double.

## Paging without swap
A swap file is a setting of the whole machine, so the runner does it. The hard part is that a paused guest's memory is still used. A reply from home writes to its buffers, the kernel
pushes signal frames on its stacks, and a move reads all of it.

| way | why not |
|---|---|
| Drop the pages, and bring all back before any use | The use is often the move that is to make room |
| Drop the pages, but keep those that will be used | Needs a list of every access by the runner and the kernel. One that is forgotten gives a wrong answer |
| userfaultfd | A guest may only have the kind that does not serve the kernel's own accesses |
| Keep a whole image, and end the body | Home would need a new state, and replies that are on their way would have nowhere to land |
| **Map the file privately over the pages** | The kernel serves every access, and home knows nothing of it |

The guest can run like that only [under watch](bugs/parent-on-disk.md), since `MADV_DONTNEED` would bring back old bytes instead of zeros, and `mremap` would grow a file. Mapping fresh memory in its place would not do either:
it need not merge with its neighbour, and a later `mremap` across the seam fails. So each mapping keeps its first page, which is grown back with `mremap`.

Each 16 MB is synced before its memory is given up. That reports a full or broken disk while the guest is still whole, and leaves no dirty pages for the owner to wait for.

## Home
Growers used to be held when the daemon said that home was short, up to 100 ms after a sample and a claim. A core fills huge pages at several gigabytes a second. The job now subtracts
its own growth, and what is on its way home, from the last grant, and samples as often as that rest could be filled.

Large allocations have since come to be [granted before they are used](bugs/home-filled-at-once.md), which does not depend on a sample being in time.

Sampling alone was not enough when twenty-four sleepers woke at one instant: one run in fifteen still lost a process. Nine shared home's core, so each began to grow at another time, and had
the 12 ms until its first sample to do it in. Nine times that was more than home's margin. So a home that is short now also holds those that siblings show to be about to grow,
and is sampled every 3 ms when it is nearly full.

A sibling of the defect needed no growth at all. Three guests of 600 MB made a call that works only at home, and all came home to 1 GB. Such a thread now simply stays in its call,
as it would in a blocking one, and the job orders the move when there is room.

A test of the disk then failed in two of some 25 runs, on busy cores. Its guest had been ordered home on a grant that was up to 2 s old, and another program had filled home since. The kernel killed
that program. A large process now moves home only on an answer of the last 200 ms.

"A job never does less than it would without roam" had been taken to mean that one process may always go on at home. But a job that has processes away would have been dead long before
without roam, and loses nothing by waiting. So the last memory is now used only by a job's single worker, or when all are at home and nothing has helped for 20 s.

## Limits that add up
A hard limit has to be well above the grant, or an honest guest is killed before its runner can pause it. So every user's limit used to include all that was free, and was lowered once
the daemon saw him pass his grant. Three users who filled a host at once, with the daemon stopped, got a fourth's guest killed. So did one user, if the owner had a quarter of
the memory: the node was then full before any limit was reached.

Now users divide what is really free. The price is less room in which to pause a guest, so a node leaves 64 MB ungranted for each user where a tenth is less, and a runner looks as often
as its own room demands. For one user's jobs the same would cost too much: fifty of them on 1 GB would have 15 MB each, which a core fills in 2 ms. They get limits of their own
only where each has 512 MB, and can otherwise harm nobody but their user.
