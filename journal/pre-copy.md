# Copying a process while it runs

## The problem
A move froze the process from the first byte to the last: 7.1 s for 800 MB at 1 Gbit/s. That is computing lost, and a
frozen parent could not see that a child was lost, which broke the promise of 10 s. The figures after the change are in
`docs/benchmarks.md`.

## Following a memory map that changes
| option | verdict |
|---|---|
| have userfaultfd report each `munmap`, `mremap` and `fork`, and replay them | not built: the thread sleeps until each event is read, and `mmap`, `brk` and `mprotect` send none |
| fill two huge mappings at the destination and carve them at the end, as for a template | not built: a deputy has files in the way, and libraries would be fetched during the freeze |
| take a whole image for each pass, and leave out the pages that are still write-protected | chosen |

Nothing has to be followed, since a page that is dropped, moved or replaced loses its protection. A pass is the old hand-off
without the commit, and to the process its freeze is a move that was given up, which the fault tests already covered. The
first pass also finds any obstacle before 800 MB have gone, and brings the files and the family's template. The price is a
capture for each pass: 30 ms for 800 MB in small pages, nearly all of it `/proc/PID/smaps`, the only place that shows a mapping's flags.

Traps, most of them met on paper first:
- Protecting and listing must be one `PAGEMAP_SCAN`, or a write between the two is hidden for good.
- Registering a running process could cut a mapping that has just grown, and its `mremap` would then fail. So that is done in the freeze.
- `MADV_DONTNEED` on a file's protected page leaves a mark that reads as "swapped, and unchanged". Only present pages count as unchanged.
- A draft on its way home lands in the deputy, which goes on making calls. Its `mmap` could put a shared file under a late
  page. So a `fork`, and the mapping or unmapping of a file, wait until that move is over.
- The process must make the userfaultfd itself. It does so while parked, and it is closed before any thread runs.

`tests/programs/driven/restless.c` does all these things at random. The small and the real programs were also run once with
every move of `--shuffle 10` forced to be a draft, and gave their native results.

**Left open.** A mapping made during a move does not merge with a protected neighbour, so an `mremap` across both, which works
natively if they happen to merge, fails. `/proc/PID/smaps` shows `uw` meanwhile. The models in `crates/sim` know no drafts.

## A process that writes faster than the link
Passes then get no shorter, and rule 6 forbids fetching pages later. What is left is to slow the process down. It may write
half of what a pass has to send. After that it runs in slices of 150 µs with rests of 50 ms until the move is over. A page that has been
written again by the time that its turn comes is skipped, so leaving a host takes about 1.1 copies.

This gains no computing over one long freeze. It keeps the process answering signals and children.

**Wrong guess:** that a slice is as long as the keeper sleeps. It is for a guest, which yields at once (220 µs). At home, on
one core, the process kept the core for 2 ms, and passes stopped shrinking:

| 200 MB rewritten at full speed, from home, 1 Gbit/s; lab, busy machine | sent | longest stop |
|---|---|---|
| rests of 50 ms | 472 MB | 593 ms |
| and a 100 µs scheduler slice for the keeper | 423 MB | 174 ms, but slices as long as before |
| rests in proportion to the slices | 412 to 497 MB | 212 to 234 ms |
| and no running between a capture and the first rest | 326 to 346 MB | 147 to 183 ms |

Real-time priority for the keeper was refused on the test machine, so it was not tried.

**Another:** that a guest runs while it is sent. On one core and an unshaped link its own sender starved it, for up to 928 ms.
The sender now pauses for a millisecond after every 30 ms of work.

That was not enough for a parent that computes between its looks: see [prompt-signals.md](prompt-signals.md).

## Bytes and cycles
- Asking `PAGEMAP_SCAN` whether a page is a file's makes the kernel look at each page's descriptor. Such scans were 22% of
  the sender's time. Anonymous mappings are no longer asked, and it is 2%.
- The receiver spent 47% of its time in page faults and copying. It now has the kernel make a huge page wherever 2 MB are about to be filled:

  | 800 MB at rest, unshaped; lab, three runs, ms | home to host | host to host | host to home | frozen, from a host |
  |---|---|---|---|---|
  | small pages (`a466a08`) | 1,232, 1,256, 1,355 | 1,645, 2,073, 1,565 | 1,246, 1,414, 1,256 | 27 to 42 |
  | huge pages | 2,321, 1,197, 1,032 | 3,314, 1,247, 1,439 | 946, 872, 964 | 2 to 3 |

  The two worst are from the first run. They are probably memory that the virtual machine had never touched.
- `process_vm_readv` and `process_vm_writev` would save a copy at each end. They name a PID, which the carrier's thread cannot
  keep from passing to another program, so they are not used.
- Compression is decided by the clock: zstd is tried on one batch, and stays on while the time that it saves the link is
  more than it takes. After a loss it waits twice as long, up to 16 MB. A gain has been seen only at 100 Mbit/s. At 1 Gbit/s, bytes of
  two random bits were near the line: 200 MB went as 155, and no sooner (one run, busy machine).

## A rest that held up its own move
`openmp_in_c` failed one run in six, because under `--shuffle 50` a move began 1.08 s after the one before. That looked like a repeated SYN, or
one of our timers of 1 s. It was neither: a shuffled process stays twice as long as its last move took, and that had taken 0.54 s for 16 MB.

The task that rests a process which outruns its link is also the one that takes the move's orders, and it slept through them. The order to
send the first pass waited 50 ms, so the link was measured at 5 MB/s. That made the rests 200 ms, and each later step waited for one,
the last freeze included. It happened only when the destination was slow enough to be built that the rest had begun first.

Now a rest ends when the move's next step is due, on a host and at home. The same moves take 35 to 70 ms instead of 170 to 550,
and their last freeze 3 ms instead of 30 to 200.

## A small move
A move of 1 MB from home made over 800 calls in the keeper. A third were reads of `/proc` files in crumbs, and 18 opened `status`,
mostly once for each part of each library. Now a file is looked at once, three scripts are one, and up to 512 kB of pages go with the image,
which spares a newborn a round trip and its host a second connection.

In a sweep, moves are now 15% of the keeper's time, about 1 ms for each process on a busy machine. Most of the rest is the calls of
the dynamic linker, which runs after the move.

A job's first move to a host takes 25 ms more. The profile is flat: a new runner, its namespaces, three TLS handshakes, and 2 MB
of libraries that are hashed at both ends and written to the cache. Only a pool of idle runners would hide that, and it was not built.

At first the last image of a draft brought its pages too. The fault matrix found that a destination which had gone deaf could
then still say `Ready`, and take the process with it. A move with only one image has that window, between `Build` and `Run`.

## A write that is lost
**Cured since: see [cause-stale-guard-marks.md](cause-stale-guard-marks.md).** This is the search as it stood before.

`precopy::no_change_to_memory_is_missed` failed once, in a whole `make test`. `restless` ended with status 1 on a host, just after it had arrived from home and found all its pages right. Its message was lost, and the harness now prints it.
It did not fail again in five runs of the test, or in 2,280 further moves, some with forty times the rate of changes and on busy cores.

With five such jobs at once on nodes of one core, **a write was lost in 7 of 11,400 moves.** Each time the process was leaving home.
The last write to one or two anonymous pages was missing, made 60 to 210 ms before the end of the move. Most of those pages had been written in the round before as well.

| probe | result |
|---|---|
| note what is sent, and compare home's pages with that after the commit | caught one: home had the new bytes and had sent the old. So the source took two written pages for guarded, and the eight others of that write for written |
| the same comparison inside each freeze | no loss in 6,600 moves, where four were due. It reads every page, so it may hide the fault |
| one process that writes, guards and scans itself, with and without a huge page, forks and `mprotect` | no loss in 255,000 rounds |
| its arenas marked `MADV_NOHUGEPAGE` | 3 more lost in 7,469 moves, one at a first departure. So it is not the huge pages of a return |
| `6ea925e`, without the guard regions that it cannot move | none in 7,971 moves, where three or four were due. So the fault is probably new, or needs guard regions |

A wrong guess was that an earlier round landed after a later one: each is acknowledged. The best guess now is that a writable translation outlives its guard, in the kernel (7.3) or under the hypervisor.
Next: today's binary without guard regions, then a bisection; a whole flush after guarding; and else compare a hash of each page that has been written during the move.

## Seams
**Cured since: see [cause-seams.md](cause-seams.md).**

The search for that found an open wrong answer, which 6ea925e gives too (`tests/cases/joined-in-precopy`). A mapping that is made during a round does not join its guarded neighbours, as natively it would.
At the destination, neighbours that got their pages while they lay apart can never be joined. So an `mremap` across such a seam fails. Whether `restless` met one is not known: it remaps only what one call has mapped.

Keeping only one stretch of each new mapping from the earlier rounds changed nothing, since the image already has the seams. Neighbours of one kind would have to count as one mapping, at the price of sending pages again.
The branch `precopy-seams` does that, and leaves 0 or 1 of the case's 25 mappings split instead of 20. Its cost has not been measured, and an `mremap` during the round itself would still fail.
