# What the outside check found of each promise, up to b1890f55

Every checkable promise of the project's brief and of roam's documents, one in each row. A promise is taken **without** the exceptions of
[known-issues.md](known-issues-at-b1890f55.md): an entry there describes a breach and does not excuse it. Where a document at dc0dbba was weaker than the brief, the brief holds, and the row says **Weaker**.
IDs are stable: B the brief, R [README.md](../README.md), A [ARCHITECTURE.md](../ARCHITECTURE.md), P [promises.md](../docs/promises.md), V [recovery.md](../docs/recovery.md), F [file-cache.md](../docs/file-cache.md),
L [placement.md](../docs/placement.md), C [compatibility.md](../docs/compatibility.md), U [researchers.md](../docs/researchers.md), M [administrators.md](../docs/administrators.md), S [security.md](../docs/security.md),
E [enrolment.md](../docs/enrolment.md), X [mixed-cpus.md](../docs/mixed-cpus.md). A promise that several documents make has one row, under the first of them.

A *record* is what clients sent and got back, with the faults and their times, and what could be seen of each copy of a process from outside the nodes.
The results are those of [the outside check](outside-check.md), a recorder and judge that share no code with roam ([tests/outside](../tests/outside/README.md), `make check-outside`). Numbers are checks made. `commands` is its part that tries 41 rows once each,
in a lab of their own. Names like `host-disk-stall` are in [tests/cases](../tests/cases) or [tests/programs/regressions](../tests/programs/regressions). *Held* speaks of the check's clients alone; "BROKEN by" names cases that broke a row all the same.

- **at dc0dbba** is from 91 runs, 44 of them with `--recover`, with 2,762 faults, 20,078 processes and 17,304 moves seen, on cores that were 32 to 98% busy (67% at the median). The judge has been made stricter since.
- **latest** is from 16 runs at 51cef441, 8 of them with `--recover`, with 400 faults, 5,044 processes and 2,003 moves seen; the journal has each run and each breach. Trials by hand were made at 405041b, 6753109 and a224000. **Open** are the cases that are marked
  as expected to fail, so that the row is broken whatever the check found. They are those of [known-issues.md](known-issues-at-b1890f55.md), each in the rows that it breaks most plainly.
  *Mended* are those of the column before, and a few later ones, that `make test` now requires to pass.

## The brief
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| B1 | At most one copy of a process runs at any instant. **Weaker:** P §1 lets a body that home has given up run for 10 s after a pause, and `--recover` lets it run beside its replay | brief 1; P §1; A 4 | two copies of one process both advance between two looks from outside | **BROKEN** once in 18,796, for some 3 ms and with no effect: under `--recover` a body woke from its host's pause and computed beside its replay (seed 90, crowd). Held without `--recover`. **BROKEN** by `replay-after-reset` | held in 1,937. Mended: `replay-after-reset` |
| B2 | No output is applied twice | brief 1; R; P §1 | a numbered write is twice in a file or a pipe, or a counter holds more than was added | held in 3.0 million | held in 437,259 |
| B3 | Output whose write has returned is in home's file, and survives any move or remote crash | brief 2; A 3; P §2 | a write that the process knew to have returned is missing, torn or changed | held in 2.5 million | held in 433,595 |
| B4 | Output is in program order, with no gap | brief 2; P §2 | a thread's numbers in a file or pipe are not 0, 1, 2, ... | held in 3.0 million | held in 443,240 |
| B5 | Process IDs, parents, thread IDs, user and host name are home's, also after `fork` and `exec` | brief 3; P §3 | a process reports another ID than its parent got, or one that changes | held in 568,540 | held in 117,684 |
| B6 | Signals are home's: queued ones arrive once and in order with sender and value, none is lost, and a fatal one is fatal | brief 3; P §3 | the values received are not those sent, or a process outlives SIGKILL | held in 43,708. **BROKEN** by `killed-but-succeeds`, `fork-after-kill`, `main-thread-signal` | held in 3,871, but **BROKEN** in an earlier run: [a process that was held writes on after a fatal signal](cause-news-while-catching-up.md). **Open:** `hung-child-ring`, `hung-first-process`. Mended: `held-outlives-term`, `ctrl-c-behind-semaphore`, `ctrl-c-beside-lock`, `handler-after-ignored`, `killed-but-writes`, `held-outruns-kill`, `killed-but-succeeds`, `fork-after-kill`, `main-thread-signal` |
| B7 | Process listings at home show the process all its life, with its PID, user, name and arguments. **Weaker:** C lets `ps` show it asleep, without memory or CPU time | brief 3; P §3; C | `/proc` at home lacks a live process, or names it otherwise | held in 250,115 | held in 50,069 |
| B8 | Clock readings are home's: never ahead of home's clock, and never behind a reading at home that the process could know of. **Weaker:** P §3 excepts a suspended home | brief 3; P §3 | a reading lies outside the home readings that surround it | held in 5.2 million | held in 770,448 |
| B9 | Time never runs backward, on any monotonic, wall or CPU clock. **Weaker:** P §3 excepts an `exec` after home's suspend | brief 3; R; P §3 | a later reading of one clock is smaller | **BROKEN** for CPU clocks: `exec-cpu-clock`. The other clocks held in 5.2 million | held in 882,046. Mended: `exec-cpu-clock` |
| B10 | If its host dies, the parent sees the process end with a distinct status (SIGPWR, `$?` 158) within 10 s. **Weaker:** P §4 waits for a stalled disk, starts afresh after a paused home, and stops the clock early for a parent that is away | brief 4; R; P §4 | `wait` returns later, or with another status | held in 341. **BROKEN** by `hung-server-loss`, `hung-server-job`, `parent-on-disk`, `recalled-parent`, `slow-mapped-file` | held in 45, but **BROKEN** in [`make check-promises`](long-checks.md) on six cores. **Open:** `recalled-large-writer`. Mended: `slow-reaper`, `hungry-parents`, `overloaded-home`, `starved-parent`, `starved-keeper`, `parent-on-disk`, `hung-server-loss`, `hung-server-job`, `recalled-parent`, `slow-mapped-file` |
| B11 | A process is never silently lost or left hanging: once the faults are over, each runs to its end and is waited for | brief 4; R; P §4 | a process that was born has no end, or stands still with no fault in force | **BROKEN** in 3 runs: `write-under-timer`. Most later runs left that habit out, and had no other hang (20,078 processes in all) | **BROKEN** once, by [a replay that hung](outside-check.md#at-51cef441); held in 4,268 in the other runs. **Open:** `joblib-exit-hangs`, `hung-server-return`, `family-on-disk`. Mended: `hung-identity-at-home`, `write-under-timer`, `held-cpu-timer` |
| B12 | Runnable work never waits on a busy node for over 30 s beside an idle one. **Weaker:** P §5 has five exemptions (no fit, pinned, must be home, link full, home saturated) | brief 5; P §5 | for 30 s a computing process lacks a core while a reachable node has none running | held in 992. **BROKEN** by `after-one-giant`, `crash-floods-link` and nine more | held in 297. Mended: `after-one-giant`, `crash-floods-link` |
| B13 | Each process behaves exactly as if it had never left: never a wrong answer. **Weaker:** C lists differences | brief; R; A 2 | memory, registers, a result or a call's answer differ from a native run | held in 1.7 million, but see B9, B11, R3 and P4. **BROKEN** by `stale-mapping`, `attach-in-return` and many more | held in 282,681. Mended: `copied-library`, `borrowed-for-receipt`, `orphan-starts-late`, `stale-mapping`, `attach-in-return` |
| B14 | Ordinary programs spread by themselves, while they run: nobody rewrites code or picks hosts | brief; R | a job with more work than home has cores never uses another node | held in 409 | held in 102 |
| B15 | Stale load reports cause no herd: work is not pushed to the same idle nodes and back | brief | a node gets far more processes than cores, or processes move again and again under steady load | two herds of 300 + 20: all had work within 4 s; one move of 27 was pushed back in one, and none in the other | held in one trial by hand, on 44 nodes |
| B16 | Many calls from away do not swamp home and erase the gain | brief | a chatty job is slower than at home alone, or loses processes to its own load | nothing was lost, but the gain was erased for 2,000 processes that open a file every 0.3 ms (one run) | **BROKEN** in one trial by hand. **Open:** `callers-slower` |
| B17 | A crash or cut in mid-transfer leaves the process whole in one place: before the commit it goes on where it was | brief; A; P further | a process is lost, doubled or changed by a fault of a node that it was only moving to | held in 914, apart from the two causes under B11 and P4 | held in 96. Mended: `held-cpu-timer` |
| B18 | It works with up to 1,000 nodes, and jobs of 500 to 2,000 processes of 50 to 800 MB | brief | any other row breaks at that size | held in 13 jobs of 2,000 processes, on 300 nodes with 15 faults, and in two runs on 1,000 nodes; but see B12 | held in one trial by hand, of 2,000 processes of 50 or 800 MB on 8 nodes with two crashes; larger clusters not tried |

## README and the rules of ARCHITECTURE
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| R1 | `roam run` becomes the command: the same PID, terminal and exit status | R; P further | the caller sees another PID or status than the command had | held in 971 | held in 177. **Open:** `refused-type-ahead`. Mended: `confined-plain-bytes` |
| R2 | `kill`, `wait`, Ctrl-C, Ctrl-Z, `fg` and `bg` work as before | R; U | a stopped process goes on computing or writing, or a continued one does not | held in 1,199. **BROKEN** by `ctrl-c-hangs-pool`, `stop-seen-early` | held in 175; held in `commands`. At ce0054c [a replay computed after its stop](bugs/stopped-replay.md), which ce3c95d mended. Mended: `ctrl-c-busy-lock`, `confined-background-modes`, `stop-seen-early`, `ctrl-c-hangs-pool`, `stopped-replay` |
| R3 | Inside the job, CPU time counts wherever it was spent | R; P further; C | `getrusage`, `wait4` or a CPU clock give less than was computed, or more than the wall clock allows | **BROKEN** for 5 processes: `exit-in-move-time` | held in 9,619. **Open:** `silent-host-time`, `polled-ring-time`. Mended: `ring-read-time`, `filtered-parent-time`, `exit-in-move-time` |
| R4 | The user is told which desktop lost a process, on the terminal and never in the job's output | R; U; P further | a SIGPWR has no entry in `roam events --lost`, or the job's output has roam's words | held in 3,771 | held in 584 |
| R5 | The siblings of a lost process go on | R; U | see P4 | not counted apart: see P4 | not counted apart: see P4 |
| R6 | The owner comes first: guests run at idle priority, and leave as soon as there is room elsewhere | R; A 8; L; M | the owner's program gets less CPU or memory than alone | **BROKEN** by `stuck-guest` | held in one trial by hand. Mended: `stuck-guest` |
| A1 | Files, pipes, sockets and locks are the home kernel's, and behave as there | A 1 | a `pwrite` or a renamed checkpoint reads back otherwise, or a counter under `flock` loses an update | held in 156,826 | held in 10,878. **Open:** `shared-pipe-reopened` |
| A2 | A process depends on its home and its host alone; nothing stays on an earlier host, and no node is a master | A 6, 7; P further | a process dies or stalls by a fault of a third node | held in 12,992, apart from the causes under P4. **BROKEN** by `crash-floods-link` | held in 2,904. Mended: `crash-floods-link` |
| A3 | No byte moves until the receiver has granted room | A 5; P further | a node runs out of memory for an arrival | held in `commands`. **BROKEN** by `growth-in-move` | held in `commands`. Mended: `growth-in-move` |
| A4 | Every queue, cache and message has a limit | A 9 | the memory or descriptors of a daemon, keeper or runner grow for as long as the load lasts | held in `commands`. **BROKEN** by `big-reads`, `deleted-scratch` | held in `commands`. Mended: `big-reads`, `deleted-scratch` |

## promises.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| P1 | A lost body has stopped before its parent is told, a killed process's body stops within 10 s, and nothing is written after `wait` has reported the end | P §1 | a copy advances, or a line lands, after the end | **BROKEN** once in 35,487: a body computed 4 s after its SIGPWR, while its runner waited for the disk (`host-disk-stall`) | held in 8,596. Mended: `host-disk-stall`, `loss-after-reset` |
| P2 | No call fails or comes up short because of roam; tracing and moving never show as `EINTR`, a short write or a changed timeout | P §2, further | a call gives an error or a count that it cannot give natively, or a sleep ends early | held in 480,737. **BROKEN** by `resized-window`, `unfinished-calls` | held in 100,893. Mended: `closed-as-read-wakes`, `closed-in-accept`, `interruptible-read`, `ring-submit-wait`, `copy-within-file`, `timeout-set-by-another`, `receipt-in-pieces`, `interruptible-exec`, `resized-window`, `unfinished-calls` |
| P3 | `wait` gives the status that the process exited with, or a signal that was really sent | P §3 | any other status | held in 15,260. **BROKEN** by `killed-but-succeeds` | held in 4,233. Mended: `held-outruns-kill`, `killed-but-succeeds` |
| P4 | Nothing but its host's death ends a process: not a pause of 3 s or less, a third node, a dead daemon, a full disk, a drain or load | P §4 | a SIGPWR or SIGKILL with no fault of its own host, or between that and home | **BROKEN** for 34 processes in 5 runs by a stalled disk on a live host (`host-disk-stall`), and for 4 by memory (P13). No other false loss | held in 5,240. **Open:** `fast-owner`, `limited-from-shell`. Mended: `ticking-small-home`, `unseen-growth`, `silent-runner`, `vfork-orphan-home`, `host-disk-stall`, `replay-on-dead-link` |
| P5 | A dead keeper takes its job with it, by SIGKILL, within 10 s | P §4 | a process of that job lives longer | held in 391 | held in 51 |
| P6 | A home that is paused, even for 60 s, resumes with its processes alive | P further | a process is lost to a pause of its home | held in 575 | held in 52 |
| P7 | Restarting or upgrading a daemon loses no process; nodes of different protocols exchange no work, and say so | P further; M | see P4 | held in 1,402, apart from `host-disk-stall`. Upgrades not tried | held in 226. Mended: `host-disk-stall` |
| P8 | After a home crashes its bodies stop within 10 s, and their memory is freed once it is back, or after 10 minutes (16 hours with `--recover`) | P further | a body advances later, or is still there at the end | held in 1,028 | held in 122 |
| P9 | The death of a host that feeds another costs only time | P further | see A2 | held in `commands` | held in `commands` |
| P10 | A move loses no change to memory, even if the process runs while it is copied, and adds no descriptor | P §2, further | a checked page has other contents, or the next free descriptor changes | held in 250,667 | held in 63,872 |
| P11 | A move does not keep a signal waiting for much over a second, nor a parent from seeing a lost child in time | P further | a handler runs over 3 s after the signal was sent, with no fault in force | **BROKEN** 3 times in 2,203, by 3.1 to 4.7 s, in one crowd on cores that were 93% busy. No move was shown to be the cause | held in 126. **Open:** `queued-in-crowd`, `slow-neighbours-no-room` |
| P12 | No allocation, thread or fork fails for a host's limits | P further | one fails that home would have allowed | held in 16,749 | held in 4,522 |
| P13 | Growth pauses or moves a guest and kills nobody; going to the disk loses nothing | P further; L | a process that fits its home is killed, or its memory differs | **BROKEN** for 4 processes: 3 by `MAP_POPULATE` (`populate-kills`), and 1 by an owner who grew at 100 MB/s (`fast-owner`) | held in 46. **Open:** `fast-owner`. Mended: `populate-kills` |
| P14 | Holding neither deadlocks processes nor lets a node run out of memory | P further; L | processes that wait for each other never end, or the kernel kills for memory | held in 4,802. **BROKEN** by `chains-never-start`, `young-workers-killed` | held in 1,111. **Open:** `joblib-exit-hangs`. Mended: `leaps-fill-home`, `hungry-parents`, `chains-never-start`, `young-workers-killed`, `held-cpu-timer` |
| P15 | Ten minutes with every core and link saturated lose no process | P further | see P4 | not tried | held in one trial, by `make check-saturation` |
| P16 | Before a clean shutdown a host's guests leave, for any node in reach that has the memory | P further; M | a guest is lost to `roam drain --shutdown` and the power cut after it | held in 36 | held in 4 |
| P17 | Researchers get equal numbers of cores, and a researcher's jobs divide that number | P further; L | one of two users with enough work gets much less for long | held in `commands` 17 times, and failed once on a patched build | held in `commands` |
| P18 | Bad input gets a clear error and harms no process | P further | a wrong command crashes a daemon or ends a process | held in `commands`. **BROKEN** by `long-options` | held in `commands`. Mended: `long-options` |
| P19 | An ignored signal wakes no thread and cuts no call short, whatever other threads do to handlers and masks, and never reaches a handler that is set later | P further; C; B13 | under a rain of them a call fails or comes up short, or a new handler gets an old one | not listed then | **BROKEN** once, [just after a hold](outside-check.md#at-51cef441); held in 6,992 in the other runs |
| P20 | A read or write of many megabytes is whole and right, and costs no process its host | P §2, §4 | it comes up short or reads back otherwise; see P4 | not listed then | held in 81 |

## With `--recover`
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| V1 | A process whose host is lost goes on elsewhere, unless it is of a kind that recovery.md lists (`rdrand`, racing threads, a changed input, a CPU timer, a third loss of a host that was really down or of the body itself, a full disk, all copies of the image lost) | V; R; U | a process of none of those kinds ends by SIGPWR | **BROKEN** 3 times beside 1,638 recoveries: once for want of room (`recovery-without-room`), and twice a replay of threads with a timer stalled (seeds 222 and 238, crowd). 16 more were lost to home's full disk, which V allows | held in 315, but see B11. **Open:** `replay-lock-order`. Mended: `replay-after-chmod`, `vfork-orphan-lost`, `recovery-without-room`, `twin-snapshots` |
| V2 | Within 10 s of its host's death a process has ended by SIGPWR with the reason on record, is listed as recovering, or runs again. **Weaker** than B10: a replay that fails gives SIGPWR later | P recover | none of the three is so | held in 2,030 | held in 371 |
| V3 | A recovered process has done nothing twice and left nothing out; it keeps its PID, descriptors, offsets, locks, children and pending signals, and its parent sees nothing | V; P recover | B2 to B6 or A1 break for a recovered process | held in 1,316. **BROKEN** by `replay-skips-work` | held in 241. Mended: `replay-old-worker`, `replay-skips-work` |
| V4 | No clock that a recovered process has shown to anybody runs backward | P recover | B8 or B9 break for it | held in 1,316. **BROKEN** by `replay-cpu-clock`, `recovered-cpu-time` | held in 241. Mended: `replay-cpu-clock`, `recovered-cpu-time` |
| V5 | A replay that cannot be exact ends the process by SIGPWR and has had no effect: it never costs an answer | V; P recover | a write follows from other memories than the write before it did | held in 914,595. **BROKEN** by `replay-later-limit` | held in 152,468. Mended: `replay-old-worker`, `replay-later-limit` |
| V6 | SIGKILL, SIGSTOP and fatal signals act during a replay, and handlers run after it | P recover | B6 or R2 break during a recovery | held in `commands` | held in `commands`. The breach of R2 at ce0054c broke this row too, and ce3c95d mended it. Mended: `stopped-replay` |
| V7 | A loss costs at most `image_seconds` of computing, and the loss of one holder of an image only time | V; P recover; U | a replay starts further back, or fails with one holder left | held in `commands`. **BROKEN** by `no-later-images` | held in `commands`. Mended: `no-later-images` |
| V8 | Replacing or deleting a cached file does no harm to a replay, up to 64 MB | V | a reader of a renamed-over file is not recovered | held in 45. **BROKEN** by `replay-after-many-deletions` | held in 39. Mended: `replay-after-many-deletions` |
| V9 | Logs take no more of home's disk than they leave free, and always spare 1 GB or a tenth | V | the job's own writes fail for want of that room | held in `commands` | held in `commands` |
| V10 | An outage of home's own link of up to 70 minutes loses no process, however often it comes: it is none of the three losses, and images on hosts are waited for | V | a process ends by SIGPWR for a third loss or a lost image, and the faults apart from outages cannot account for that | not listed then | held in 73; held in `commands` |
| V11 | Inside a job, `roam run` refuses `--recover`, and the other flags that are for a whole job, unless the job has them already | V; U | such a command runs without its flag | not listed then | held in `commands` |
| V12 | After an outage that home waits out, each body goes on where it froze. Nothing is replayed, done twice or left out, and signals that came meanwhile act | V; P recover | with no other fault of its host or home, a process is replayed or lost; or another row breaks for one that has rejoined | not listed then | held in 23; held in `commands` |
| V13 | Racing threads that have had no effect since their image are rewound, and get an early image once their effects pause | V | such a process ends by SIGPWR, or B1 to B5, B8, B9, B11, B13 or V5 break for a rewound one | not listed then | held in 6; held in `commands` |
| V14 | A body whose home is cut off stands still once its lease of 5 s has run out | V; F | it computes 6 s into the outage | not listed then | held in 87 |
| V15 | Home waits for `outage_seconds` and no longer. Once it has chosen the replay, the old body never runs again | V | the replay begins sooner or never, or the old body's CPU time grows | not listed then | held in `commands` |
| V16 | When half of a job's hosts, and at least three, are cut off for up to 90 s, their bodies rejoin and the others compute meanwhile | V | with no other fault of those hosts or of home, a process is replayed or lost, or stands still 10 s after the healing | not listed then | held in `commands` |

## file-cache.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| F1 | No answer on a host is older than anything that the process has had from home: who changes a file and then tells the process can be sure that it sees the change | F; P further | a read, `stat`, open, listing or new mapping gives a version or a mode older than the one announced | held in 31,545 | held in 10,547 |
| F2 | Untold, a process sees a change after one trip and a millisecond; across a cut, after 5 s at most | F | an old version is read later than that | held in `commands` | held in `commands` |
| F3 | Home has a descriptor's position before any call that the process makes there, and before any move | F | a sequential read skips or repeats bytes | held in 15,902 | held in 4,367 |
| F4 | Caching is not seen by others at home. **Weaker** than B13: F itself allows a file system that cannot be unmounted | F; B13 | an open at home fails that natively does not | held in 5,102, but see `nonblocking-open`. **BROKEN** by `nonblocking-open` | held in 802. Mended: `nonblocking-open` |
| F5 | Opens, listings and mappings that a host answers give what home would: the same errors, descriptors and bytes. **Weaker** than B13: F lets `/proc/PID/fd` and `maps` lag for a reader outside the job | F; B13 | a start finds another file, size or number | not listed then | held in 2,224 |
| F6 | A large input that hosts relay reads as at home, also after a change. A dead feeder or a full disk costs only time | F | a word of it is wrong | not listed then | held in 2,627; held in `commands` |
| F7 | On NFS, FUSE and overlayfs a guest reads what a process at home could find. **Weaker** than B13: F lets an untold process have an answer that is 0.15 s old, even to an `open` on NFS | F; B13 | an `open` that begins after another's `close` finds the old file | not listed then | not tried from outside |
| F8 | A guest sees its own renames, rewrites, modes and limits at once. An open gives the lowest free number, or `EMFILE`, and a file that it keeps open stays that file | F; B13 | a call differs from a model of the folder and the descriptor table | not listed then | held in 3,321 |

## placement.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| L1 | A held process is listed and signalled as usual, and a signal that it handles releases it | L; U | B6 or B7 break for one | held in `commands`. **BROKEN** by `signal-kills-held` | held in `commands`. Mended: `slow-kill-loop`, `slow-start-killed`, `held-outruns-kill`, `signal-kills-held` |
| L2 | A job that fits nowhere waits and says so; roam does not use home's last memory while it has another choice | L | a process at home is killed for memory that roam's choices used | **BROKEN** by `own-job-kills-guest`, `last-memory-hang` | held in one trial by hand. Mended: `ticking-small-home`, `own-job-kills-guest`, `last-memory-hang` |
| L3 | A guest on the disk can be moved, stopped and killed, and runs its handlers when it goes on | L | B6, R2 or B11 break for one | held in `commands`. **BROKEN** by `parent-on-disk`, `paged-sparse` | held in `commands`. Mended: `parent-on-disk`, `paged-sparse` |
| L4 | A job that has lost its cores on a host is slowed, and never stopped | L | its processes there stand still | held in `commands` | held in `commands` |
| L5 | Under `--on` and `--shuffle`, a process that outgrows its host comes home | L | see P13 | **BROKEN**: see P13 | held in one trial by hand |
| L6 | One that would be slower away stays at home | L; U | a job is much slower than without roam | not tried | **BROKEN** in one trial by hand. **Open:** `callers-slower` |

## compatibility.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| C1 | A call made away gets the answer that it would have got at home; what cannot be exact is done at home, and `roam why` names the call | C; A 2 | any call's result differs from a native run's | **BROKEN** by `covered-mapping`, `pidfd-waitpid` | **BROKEN** by two calls in a sweep by hand of 392,000; `make check-random` found one unexplained difference in some 5,000 sequences. Mended: `lent-pidfd-wait`, `covered-mapping`, `pidfd-waitpid`, `label-size` |
| C2 | Shared mappings and segments are exact against any process at home, futexes included | C | an atomic counter there has other than the sum of what was added | held in 128,526 | held in 15,888 |
| C3 | Timeouts that are arguments of a call are exact | C | a wait ends early, or starts afresh at a move | held in 39,214 | held in 9,923 |
| C4 | Timers, CPU timers among them, fire as they do natively | C; B13 | a one-shot timer fires twice, early or never | held in 13,466, but see `cpu-timer-twice`. **BROKEN** by `cpu-timer-twice`, `exec-cpu-timer` | held in 1,552. Mended: `timer-behind-moves`, `timer-among-threads`, `cpu-timer-twice`, `exec-cpu-timer` |
| C5 | A private mapping of a file shows later `write`s to it | C | it shows the old bytes after an announced write | held in 4,466 | held in 838. Mended: `regrown-from-outside`, `still-stored-from-outside` |
| C6 | `maps`, `stat`, `status`, `io` and their kin are right for a reader that is away; `getrusage`, `times` and `wait4` are always right | C | they show the deputy, or roam's own mappings | **BROKEN** for `wait4`: see R3. `/proc` not tried | held in one trial by hand. **Open:** `silent-host-time`. Mended: `filtered-parent-time` |
| C7 | Core dumps are the program's own | C | a core lacks the program's memory | held in `commands`. **BROKEN** by `return-at-limit` | held in `commands`. Mended: `return-at-limit` |
| C8 | CPU count and affinity are home's, and read back as set; limits are home's | C | they change with a move | held in 12,312 | held in 1,366 |
| C9 | No write follows the `wait` for a killed process | C | see P1 | not counted apart: see P1 | not counted apart: see P1 |
| C10 | A child whose pidfd is readable can be reaped at once | B13 | a `WNOHANG` wait then finds nothing | not listed then | held in 179 |
| C11 | Guard regions move with a process, and keep no threaded program at home | C; V | a guard can be read, or another page faults or has changed | not listed then | held in 1,608 |
| C12 | A child of `vfork` or `posix_spawn` outlives a parent that is killed before the `exec`, and is recovered like any other | B13; V | B5, B11, P3, P4 or V1 break for one | not listed then | held in 33. Mended: `vfork-orphan-held` |
| C13 | A limit that is set from outside the job reaches a guest within 2 s. **Weaker** than B13 | C | the guest exceeds it later | not listed then | not tried from outside |
| C14 | By default a program that reads the code of its libraries finds what it would at home | C; B13 | it finds a patch without `--patch-libc` | not listed then | not tried from outside |
| C15 | A semaphore in shared memory lets one process in at a time, wherever they are | C | a plain counter under it loses an update | not listed then | held in 14,932 |

## researchers.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| U1 | Thousands of processes can be started at once, and are held at next to no cost until there is a core | U | some never run, or home is swamped | held in `commands` | held in `commands` |
| U2 | `--cpus` shows that many CPUs to `nproc`, pools and `parallel`, and gives OpenMP and BLAS one thread each | U | a pool has another width, or stalls | held in `commands` | held in `commands` |
| U3 | `--memory` starts each process only where that much is free, and `--max-cores` holds the rest of the job | U | more run, or one starts where it does not fit | held in `commands` | held in `commands` |
| U4 | MPI programs get right answers | U | they differ from a native run's | held in `commands` | held in `commands` |
| U5 | `roam kill JOB` signals every process of a job, wherever it is | U; M | one outlives `--signal KILL` | **BROKEN** by `kill-misses-child` | held in `commands`. Mended: `kill-misses-child` |
| U6 | `roam wait JOB` waits for all the job's processes and gives the status of the first | U | it returns early, late or with another status | held in `commands` | held in `commands` |
| U7 | `roam jobs`, `roam events --lost` and `roam trace` tell each job's status and losses, and outlive a restart | U; M | they differ from what the parents saw | **BROKEN** by `lost-command`, `false-137` | held in `commands`. Mended: `lost-command`, `false-137` |
| U8 | `roam move` moves a process now, `--on` keeps it there, and `--shuffle` changes no result | U | it reports a move that did not happen, or B13 breaks | held in `commands` | held in `commands` |
| U9 | `roam ps` and `roam why` say where each process is, and why | U; R | they name another node than the one that runs it | held in `commands` | held in `commands` |
| U10 | roam never restarts a process from its beginning | U | see B2 | not counted apart: see B2 | not counted apart: see B2 |
| U11 | Programs under Apptainer and bubblewrap spread, unless they have PIDs, IDs or capabilities of their own | [containers.md](../docs/containers.md) | one stays at home beside an idle node | not listed then | not tried from outside |
| U12 | `roam why --job` says within seconds what limits a job | U | it hangs, fails, or names another limit than the one that was staged | not listed then | held in 157; held in `commands` |
| U13 | `roam set JOB --max-cores` changes the limit of a running job | U | more or fewer compute, or a process is harmed | not listed then | held in 92; held in `commands` |
| U14 | After a killed keeper or a power cut, `roam events --lost` lists the unfinished processes, as of 2 s or half a minute before | U | an older one is missing, or one that had ended by then is listed | not listed then | held in 353; held in `commands` |

## administrators.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| M1 | After `roam drain` guests leave as cores fall idle, and none come until `roam undrain`, even after a reboot | M | a new guest arrives on a drained node | held in 39 | held in 11; held in `commands` |
| M2 | Guests keep to the owner's hours, keyboard, reserved cores and reserved memory, and are not killed for it | M; P further | a guest computes where it may not, or dies | **BROKEN** once: see P13. Hours and keyboard not tried. **BROKEN** by `reserve-kills-guest` | held in one trial by hand each of hours, the keyboard, reserved cores and reserved memory. **Open:** `fast-owner`. Mended: `reserve-kills-guest` |
| M3 | An upgrade, in any order and at any pace, loses no job | M | a process ends during one | held in `commands` | held in `commands` |
| M4 | A reload with a wrong line names it and changes nothing | M | the node stops, or takes half of the settings | **BROKEN** by `reload-stops-node` | held in `commands`. Mended: `reload-stops-node` |
| M5 | Nodes need no shared files, accounts or programs, and no accurate clock | M; R | a job fails on a host that lacks these | held in `commands` | held in `commands` |
| M6 | `roam doctor` changes nothing and exits 1 on a failure; metrics and `roam guests` count what ran | M | they differ from the record | held in `commands` | held in `commands` |
| M7 | A machine with jobs or guests does not suspend by itself, and its guests leave before a suspend that a person asks for | M | a guest is lost to a suspend | not listed then | not tried from outside |
| M8 | A node whose address changes takes work again within seconds | M | it stays out of reach | not listed then | not tried from outside |

## security.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| S1 | A stranger on the network learns nothing and runs nothing: without a tag it gets not a byte, and every link is mutual TLS | S | a stranger's packet is answered, or a job's bytes are on the wire in clear | not tried | held in one trial by hand |
| S2 | A stranger's or a user's flood keeps no member out | S | a job fails to spread, or loses a process, during one | not tried | held in one trial by hand |
| S3 | Gossip cannot be forged or replayed | S | a repeated or changed datagram changes a listing | not tried | held in one trial by hand |
| S4 | A user gets no more than the account has without roam: the keeper opens, reads and signals only what the user may, and nothing in a job gains privileges | S | a job learns or changes what its user cannot | **BROKEN** by `exec-takes-registers` | held in one trial by hand. Mended: `exec-takes-registers` |
| S5 | Only a job's user and root can signal, move, trace or ask about it, or see its command line | S | another user's command succeeds | **BROKEN** by `guests-arguments` | held in one trial by hand. Mended: `guests-arguments` |
| S6 | No user can keep the daemon from others: one gets half of anything at most | S | another user's `roam run` fails or waits | **BROKEN** by `held-state-lock` | held in one trial by hand. Mended: `held-state-lock` |
| S7 | A host acts only through its own deputies, and malformed messages end that job at worst | S | it is heard about another's body, or the daemon dies | not tried | held in one trial by hand |
| S8 | A confined job, and so its hosts, can touch nothing outside its folders. **Weaker** than README: S leaves it the network, the terminal's keystrokes and `/proc` | S; R | a path, process or socket outside is reached | **BROKEN** by `confined-input-pipe`, `typed-after-prompt`, `nested-confine` | held in one trial by hand. **Open:** `piped-question`. Mended: `planted-link`, `confined-input-pipe`, `typed-after-prompt`, `nested-confine` |
| S9 | With `--hosts`, no other node gets a page, a file or an image of the job | S | a copy is seen elsewhere | held through recovery, shuffling, a crash and a drain, by hand | held in one trial by hand |
| S10 | Only what every user at home may read outlives a job on a host | S | a private file's bytes are in a host's cache | not tried | held in one trial by hand |
| S11 | A guest can touch nothing of its host's or of another job's, and its growth kills no other job's guests | S; A 8 | it reaches a file, process or address there, or a neighbour dies | **BROKEN** by `cached-input-kills` | held in one trial by hand. Mended: `cached-input-kills` |
| S12 | A home does its host no harm beyond its own runner | S | the daemon or another job's guests die | **BROKEN** by `poisoned-cache` | held in one trial by hand. Mended: `poisoned-cache` |
| S13 | Later images are encrypted and authenticated; a holder learns only the size | S; V | its bytes are readable, or a changed one is replayed | not tried | held in one trial by hand |
| S14 | A confined job leaves no link that leads to a file outside which its user can change, and cannot write in a `--read-only` folder | S | such a link or write is there afterwards | not listed then | not tried from outside |

## enrolment.md and mixed-cpus.md
| ID | promise | source | a record shows it broken if | at dc0dbba | latest |
|---|---|---|---|---|---|
| E1 | A token admits one machine, or as many as `--machines` says, once, until it expires, and only to the cluster that made it | E; S | a second or a late use succeeds | held in `commands` | held in `commands` |
| E2 | Within a second or two of `roam revoke`, every node that is up has cut the revoked node off; one that was off learns from any member; nothing undoes it | E; S | it still gets work or an answer | held in `commands` | held in `commands` |
| E3 | Jobs do not need the first machine, and renewals of certificates disturb no job | E | see A2, with n0 as the third node | held in `commands` | held in `commands` |
| X1 | A job sees one CPU for life, home's or the baseline, and goes only to nodes that can be that CPU | X; R | CPUID changes with a move | held in 12,312 | held in 1,366 |
| X2 | Results are the same on every node, and a program that meets an instruction that its host lacks comes home | X | a result differs, or a process dies of SIGILL | held in `commands` | held in `commands` |
