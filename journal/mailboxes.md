# Who can reach a mailbox

## The problem
Whoever writes to a deputy's mailbox has the deputy make any call. The mailboxes of a job, and the stub's code, were one
System V segment that belonged to the job's user. System V checks only the user's ID, so a program that the same user had
confined with Landlock attached the segment and had a deputy make a folder that it could not make itself.

The right test already exists in the kernel: whether one process may trace another. Landlock, Yama, AppArmor and
non-dumpable processes all act on it. The memory must also reach a process that has no descriptor to spare.

## The options
| option | why not |
|---|---|
| Keep the segment closed, and open it only while a deputy attaches it | An attacker that spins on `shmat` wins the race |
| One `memfd` for the job, passed to each deputy | It needs free descriptors. Raising the limit for a moment needs `CAP_SYS_RESOURCE`, and a helper thread with a table of its own counts against the user's processes |
| Any memory that the whole job shares | A process of the job can confine itself and still trace its own child, whose deputy would map everyone's mailboxes and code |
| Private mailboxes, with a System V segment for the doorbell alone | A confined process could still stall the job, and any user can use up the machine's 4,096 segments |
| **Anonymous shared memory for each deputy** | chosen |

Only the last was built. The deputy makes one `mmap`, and the keeper opens that mapping through `/proc/PID/map_files`, maps
it, and closes the descriptor again. A forked deputy replaces the mapping that it has inherited before it runs. Each deputy
costs two resident pages.

## What the keeper does as root for it
It follows one link in `/proc/PID/map_files`, which takes `CAP_CHECKPOINT_RESTORE` and the right to trace. Between the `mmap`
and that, the user could put a read-only mapping of `/etc/passwd` at the same address, and root would write the stub into it.
So the link is first opened with `O_PATH`, and is opened for writing only if it is anonymous memory on the kernel's internal
mount, which everyone who maps it may write anyway.

## The price
There is no longer one futex for the whole job. A thread waits for the doorbells of 16 deputies with `futex_waitv`, which
costs time for each of them at every wait. We did not try other sizes.

| forwarded `umask`, three alternating runs | one segment | one for each deputy |
|---|---|---|
| one process: time for a call | 408, 420, 322 µs | 449, 366, 368 µs |
| 64 processes: time between calls | 26, 26, 21 µs | 23, 26, 25 µs |
| 64 processes: home's CPU time for a call | 34, 33, 25 µs | 35, 39, 38 µs |

Lab, two cores a node, with other work on the machine's other cores. The last row is probably a real cost.

## The test
An attack that knows the layout would also pass if the layout had merely changed. So `reach_mailbox.py` is told only which
memory the deputy shares, and tries System V, names, every descriptor and mapping in `/proc`, `pidfd_getfd`, `/proc/PID/mem`
and `process_vm_readv`. Run as root it must get in, and confined it must not. Before the change it reported `shmat`.
