# What a birth and a script cost their home

## The problem
At 6ea925e one home could start, send away and reap about 250 small programs a second, or 50 scripts of eight commands around a simulation. Its keeper's one tracing thread was over 95% busy.
The targets for a home with eight cores are 2,000 and 300, which allow it 4 ms for a birth and 27 ms for a script. Without roam they take 0.8 and 16 ms.

## Measuring it
`roam-bench births` and `script-rate` run a launcher for each of home's cores, with more and more children at once, and check every result.

- Placement sends away only what computes for 30 ms, so 2,000 a second would need 60 cores. The programs of `births` therefore sleep, and `--shuffle` sends each away at its exec.
  That adds a reservation for each, 0.3 to 0.4 ms of the daemon's, and leaves out most of the scheduler's work. With `--seconds` they compute, and are placed as usual.
- The simulations of `script-rate` compute for 45 ms and are placed as usual, so some run at home. The rate counts all scripts, and those that left are given beside it.

## Where the time went
The first guess was that a few dear steps would stand out. None did. The tracing thread made 1,170 system calls for a birth, at about 4 µs each with the code around them, since most touch a process or a file under `/proc` for the first time.
For a script it made 8,860, most of them in some 340 stops, of which 270 were for opens.

## The changes
Each gain is that of the functions concerned, in µs of the tracing threads, from `perf` on a busy machine: one profile before and one after, of 300 to 400 births or about 60 scripts. Functions that did not change differ by up to a third between the two.
Whole runs varied too much there to show any one change.

| change | a birth | a script |
|---|---|---|
| `maps` and `pagemap` stay open beside `mem`, and an open's path is read without a look at its protection | 78 → 47 | 9,000 → 4,630 |
| a new program's arguments are read in the same way | 75 → 26 | 430 → 280 |
| an exit lists mounts only if FUSE is mounted, or the process has its own. The keeper's table is kept until `poll` says that it has changed | 276 → 92 | 2,850 → 1,090 |
| the look for obstacles asks for one address instead of all mappings, and remembers the keeper's own namespaces | 487 → 297 | 390 → 290 |
| a held process gets that look once instead of twice, after 64 looks in a row have found nothing | 297 → 151 | |
| one script captures a thread and its process, and one empties it: five stops instead of nine | 458 → about 290 | 425 → about 240 |
| whether a mapped file is under `/usr` is settled once, and not by a `readlink` at each question | 446 → 369 | |
| a hold finds the vDSO by `auxv` | 146 → 65 | 130 → 80 |
| the check of a new segment makes no `memfd`; `status` is read once for privileges; the overcommit settings stay open | 215 → 125 | |

Open files used to be kept first come, first served, so a few thousand sleepers left none for those that ran. Now the oldest is closed.

On a host, each arrival read the size of every other body that was arriving, which took 0.5 of a runner's 6 ms. One of under 1 MB now counts in full until it runs.

With one script, a call can fail after the CPU timers have been stopped. `Script::run_unchecked` still gives their settings, and `timer-after-refusal` fails without it.

## The result
A quiet machine with 32 cores: a home with eight, ten hosts with two, 1 Gbit/s and 1 ms. Each run's peak, a second, and home's CPU time for each task there.

| | births | ms of home | scripts | ms of home |
|---|---|---|---|---|
| without roam, and with no work | 9,400 to 9,900 | 0.8 | 435 to 460 | 17 |
| 6ea925e | 257, 261, 271 | 7.4 to 8.0 | 47, 49, 52 | 47 to 53 |
| several tracing threads (2ad83d5) | 543, 580, 597 | 9.6 to 10.6 | 94, 102, 102 | 63 to 68 |
| with the changes above, but for the single look (2b64a91) | 623, 628, 652 | 8.6 to 9.0 | 103, 113, 115 | 56 to 61 |
| with that, and placement and the cache on threads of their own (29d573f) | 695, 696, 723 | 8.9 to 9.3 | 97, 104, 110 | 59 to 70 |

So these changes give about a tenth, and the threads the rest. At twice the saturating load, the last row keeps 93 to 100% of its peak. About 85% of its scripts' simulations left home.

**Both targets are missed, by a factor of three.** The bound is home's CPU time: its cores are about 80% busy, and no thread of the keeper is over 57%. Each task costs home *more* than at 6ea925e, since the threads added more than was saved.
Of a birth's 9 ms, roughly 3 are the calls sent home, 3 the birth, move and exit, 0.8 the native cost, and the rest the reservation, the handover between threads, placement and wake-ups.
The next step is for a small program's loader to make no call home. After it, an image taken at an exec could be described from the last one of that program.

## What did not work, or was not done
- **No stops for opens.** They looked like most of a script's overhead. A build that simply did not watch them, and so gave wrong counters under `/proc`, saved only about a fifth of home's time: 36 to 58 ms against 46 to 73, in six runs each on two busy cores.
- **Hearing of opens under `/proc` from the kernel.** A BPF program on the hook `file_open` could queue a signal for just the threads that open a file of counters. It is on the branch `opens-unwatched`, and has never run, since the test machine's kernel refused it with EPERM.
  It would also miss a thread that blocks the signal.
- **Seccomp's notifications in the place of those stops** would be cheaper, but a process can have only one listener, so programs that want their own would fail. Not built.
- **Exempting the loader's and the locales' opens in the filter.** It can see only flags and addresses, which other callers share. Not built.
- **Letting the loader finish at home.** Its calls are most of the 17 that a small program sends home, and those cost home about 3 ms. But the image would have more files and, by estimate, some 100 kB, of which 1 Gbit/s carries 1,200 a second. Not built.
- **Reusing segments.** Making one takes 0.15 ms. It is safe because it has no name or descriptor, so a second process cannot be given it.
- **Knowing a mapped file by the device and inode in `maps`.** It would save 0.03 ms for each mapping, but subvolumes of btrfs share both.

# A second attempt

## The roofline for scripts
A tracer of twenty lines, one for each of five cores, ran the benchmark's script six at a time on each. It waited in `waitpid`, and did nothing at a stop but read an open's path. Two runs each, on a busy machine:

| ms of a core for each script | |
|---|---|
| no tracer | 18.5, 18.9 |
| stops at births, execs, signals and exits | 23.5, 23.8 |
| and at the 279 opens | 30.6, 31.0 |
| the same, with each tracer tied to a core | 34.7, 35.3 |
| with its tracees tied there too, which they could see | 28.4, 30.1 |
| with the tracers under `SCHED_BATCH` | 27.8, 31.6 |

So **no tracer that stops at opens reaches 300 a second** where the bare kernel does 470: its limit is about 285. Some 210 of those opens are for the locale `C.UTF-8`, which is a folder of files. A locale from the archive needs one in each command.

Of roam's 55 to 65 ms, 32 to 37 were spent in the commands themselves, against 17 to 21 without it. Six of those are in the stops, four of them for the interrupt by which the ring wakes a tracing thread. One is the brake's, and half of one goes to
dropping the entries under `/proc` that the keeper has looked at. The rest is spread over all that they do, probably through cold caches.

## The changes
Whole runs on the busy machine varied by a fifth, so each gain is again from `perf` or a count.

| change | gain alone |
|---|---|
| After one open that needed nothing, the tracer itself lets further such opens pass, until any other stop or an interrupt (`os/src/tracee/opens.rs`) | 115 of a script's 350 stops reach a task, and the others take 5 or 6 system calls instead of 11. The tracing threads' part of home's time fell from 29 to 24% |
| An end wakes the thread that traced the process, and not first the keeper's first | 0.6 ms for a script |
| A first thread that has made no other is not asked how many there are | 0.3 ms for a script |
| Limits come from `prlimit` where that is allowed, and not from `/proc` | about 0.15 ms for a birth |
| A capture uses the `pagemap` and `mem` that are open, and reads `smaps` with less splitting | 0.04 ms |
| A program that leaves at its exec is told at once which descriptors are free, so its first `open`, `mmap` and `close` are deferred like the rest | three trips, and about 0.6 ms. Not under `--shuffle 0`, which then had too few calls to move at |
| The keeper of a small job polls for 80 µs before it sleeps, for as long as two polls in three find a stop (`os/src/tracer/vigil.rs`) | 5,000 threads in turn: 2.8 to 3.0 s → 1.7 to 2.1 s, for no more CPU time |

Polling does not count towards the load from which placement judges whether home is saturated.
A thread costs nine stops, against four at 6ea925e. Four of the new ones are for its `sigprocmask`s, and one is for its exit. All are needed for exact answers.

## What did not work
- **Polling in a large job**, for 15 or 50 µs: 54 to 64 ms for a script instead of 44 to 55. Its cores are all busy, so the poller keeps its own tracee waiting.
- **Leaving the ring one record behind while its thread is awake**, so that the kernel sends no interrupt: 116 to 120 scripts a second against 118 to 120, and 778 to 867 births against 799 to 819. The threads sleep between most stops anyway. It is on the branch `lagging-ring`.
- **Telling the loader's and the locales' opens by the low bits of their address.** An `fopen` with the modes `c` and `e` makes the same call from the same place. Not built.
- **Building a newborn from its exec rather than from an image.** The deputy, its segment and the look for obstacles are needed either way. What would go is `smaps`, the files' identities and the pages: 0.4 of 8 ms. Not built.

## The second result
A quiet machine with 32 cores, as above; the two versions in turn. The second row lacks the early offer of descriptors, and the later work on the leased view.

| | births | ms of home | scripts | ms of home | of the keeper |
|---|---|---|---|---|---|
| before (c36df183) | 763, 773, 833 | 7.7 to 8.6 | 104, 111, 115 | 60 to 66 | 28 to 31 |
| after | 778, 821, 867 | 7.4 to 8.4 | 77, 116, 120 | 55; 75 | 23; 32 |

During the run with 77, the hypervisor withheld 217 s of CPU time, and the bare kernel's rate fell by a quarter too.

**Both targets are still missed by more than a factor of two**, and the bound is still home's CPU time. No step of a birth is over 0.2 ms: it has some 25 stops, ten messages each way and sixty files under `/proc`, and a fifth of its time goes to wake-ups.
The tracing threads are at most 35 to 60% busy, and sleep between most stops. Next to try are fewer of them, and letting one wait in `waitid` while it has nothing but stops to expect.

## All together, at `f1cf9f2`
Three runs in turn with `6ea925e`, on a quiet machine. Peaks, a second:

| | `6ea925e` | `f1cf9f2` | ms of home each, now |
|---|---|---|---|
| `births` | 263, 277, 273 | 934, 951, 948 | 6.8 |
| `script-rate` | 50, 52, 51 | 126, 125, 125 | 53 |
