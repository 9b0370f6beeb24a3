# Crossing calls with events

The lost write and the doubled write each took events that the tests had only tried apart. [`tests/crossing`](../tests/crossing/README.md) draws them together.

| build | draw | first seed | runs | differences |
|---|---|---|---|---|
| b1890f55 | first | 1, 1000 | 738 | 3 empty listings after `rewinddir` |
| b1890f55 | more FUSE, edges and `--shuffle` | 2000 | 458 | 1 such listing |
| b1890f55 | the same, but only 48 seeds chosen to resemble the two bugs | | 48 | 4 losses with "Bad address" and a SIGSEGV, all of stopped writes; none of 16 reads from FUSE |
| b1890f55 | today's | 10000, 20000 | 1,824 | 7 listings, and a SIGSEGV in a stopped and moved `recv` (seed 10570) |
| with the fix of the notes, before that of the cache | today's | 1 | 289 | 4 listings |
| with both | today's | 30000 | 1,120 | none |
| d1f304b8, for an hour on four cores | today's | 1799498152000 | 6,803 | no difference; [5 were not recovered](bugs/replay-differs-at-fcntl.md) after a crash |

The listing was added with that bug in mind, so finding it shows little. The SIGSEGV has the events of [the doubled write](bugs/stopped-write-doubled.md), but was not traced.

**It falls short in two ways.**
- On b1890f55 it has not found the lost write, nor doubled bytes themselves. About one seed in 350 has the lost write's shape. The 16 chosen ones ran just after their inputs were written, when nothing is lent, and the lab now waits for that; they were not run again.
- It has no NFS, and few runs meet a hold, a crash or an outage.
