# A pool's workers leave as changes from their template

## The problem
On [504 separate cores](five-hundred-cores.md) the workers of a Python pool left home at some 30 a second. For 2,000 cores that is over a minute, and the target is 20 s.
Home had sent 4.1 MB for each, so its link of 1 Gbit/s was full. The calls by which workers take their tasks queued on the same link.

The lab has a `Pool(500)` with numpy, 1 Gbit/s and 2 ms. Its tasks compute at home, and sleep once they find themselves away. A worker that had done nothing yet had 3.1 to 4.7 MB of its own, beside a template of 12 MB:

- 1.4 MB of relocated data in private mappings of files. The family shares those pages, but a body can inherit only anonymous ones.
- 1.7 MB or more that it had copied, mostly to change reference counts. All workers change the same pages in nearly the same way.

None of that was compressed, since a connection sends its first 2 MB plainly, to learn the link's speed.

## The changes
| what a worker takes on the wire | kB |
|---|---|
| before | 3,100 to 4,700 |
| its pages are compressed, after an exclusive or with the template's at the same address, and go with the image | 420 to 470 |
| **and the template also has copies of the first fork's own pages**, and of those in files | 22 to 57, among 60 workers |

Each batch has the hash of its pages. A snapshot can lose a page that was given `MADV_FREE`, and the move then fails and is made whole.
The copies are left out if they are over half as large as the rest, since a host drops a template that its bodies hardly share.

Three further bounds lay behind the link.

| cause | cure | gain alone |
|---|---|---|
| Each worker has two pipes for every elder sibling, and a move looked at each under `/proc` three times: 8 ms among 500 workers, so 32 among 2,000 | Past the first 64, the process itself tells pipes by `F_GETPIPE_SZ`, in one script. The rest are listed once | about 6 ms of 45, by `perf`, among 500 |
| Forks compared themselves with the snapshot under the family's lock, across waits for other threads | Only a renewal takes the lock, or a fork that has most pages in other frames | not measured alone |
| Placement counted each as its copied pages, so 16 were on their way at once, and cold hosts were fed 16 at a time | A fork of up to 8 MB counts for a sixth | 70 to 100 on their way |

## Wrong guesses, and what was not built
- The descriptors were the first suspect. At 500 workers they were a sixth of a move's CPU time.
- The first model had tasks that only slept. Most workers then took their task at home and never had to leave.
- Keeping the files mapped in the snapshot would have spared the copies. But a truncation discards such pages, and the snapshot would keep mounts busy.
- Compression alone was not built. By the second row, where pages outside the template were only compressed, 2,000 workers would have taken 7 s of the link or more.

## A waiter that arrives in its sleep
Most workers leave while they wait for the pool's lock. Their runner had not seen glibc count them as waiters, so [the shortcuts](pool-trips.md) did not apply to their first task, which is the one that a job's start waits for.
A thread now counts as a waiter if it arrives at glibc's futex call, on the first word of a shared mapping of one page. Waking takes one trip instead of three (`tests/cases/moved-waiter`), and by reading the load before the post is spared too.
It is left out under `--recover`, where a replay could know more than the body did.

Two tries failed. A host cannot see that a mapping has one page, since its stand-ins merge. And it cannot tell glibc until the pages have come.

## The result
A lab on a busy machine: a home with five cores, and 40 or 60 hosts that share five others. **One run each.** Times count from the job's start.

| | | all have left after | home sent | tasks begun after 25 s |
|---|---|---|---|---|
| 500 workers, numpy 1.24 | `f1cf9f2` | half, at 25 s | 1,910 MB by then | 261 |
| | now | 16 s | 381 MB | all, at 23 s |
| 500, numpy 2.4, whose tasks import `numpy.random` | `f1cf9f2` | 467, at 26 s | 1,759 MB | 475 |
| | now | 17 s | 316 MB | 477 |
| 2,000, numpy 1.24 | now | 47 s | 1,214 MB | 103; 1,102 after 55 s |

Once the hosts are warm, 90 to 110 workers leave in a second, against 10 to 30. **The target is still missed**, and with numpy 2.4 the lab shows no gain in tasks, probably since its hosts' five cores are full of imports. The bounds for 2,000 workers are now:

| bound | seconds |
|---|---|
| The parent forks them one after the other, and gives out no task until then | 12 to 14 |
| Cold hosts fetch the template and the libraries, on their five cores | 13 |
| A move takes some 25 ms of a keeper that shares home with running workers: 4 in reading pages, 2 in listing descriptors, 1.5 in `smaps`, and no other step over 1 | 18 |
| **The pool's lock.** A first task holds it for 17 ms here, of which three trips are 8. The rest was not traced | 35 |

Even three bare trips of 3 ms make 18 s for 2,000 tasks. So the target needs workers that take their first task at home, at the native rate, and are held just after that. That was not built.
