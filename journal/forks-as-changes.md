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
