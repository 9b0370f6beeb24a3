# The outside check

The outside check is a recorder and a judge that share no code with roam or with `tests/checker`. It is not in this repository. It runs ordinary jobs of four users on
six nodes, each a process of its own, for 60 s of faults, records what the jobs send and get back, and holds that record against [the list of promises](../docs/promise-list.md).
The faults are crashes, pauses, cuts, killed daemons, runners and keepers, drains, shutdowns, full and stalled disks, lost packets, and an owner who takes a core and memory.
A seed fixes the jobs and the faults, and modulo 8 the kind of load. A whole check is eight seeds in a row, with and without `--recover`, and `commands`, which tries 32 further rows once each.

## Wider clients
The clients lacked most requests behind the worst known bugs, so runs marked *wider* add them, and one fault.

| added | after |
|---|---|
| a System V segment attached where changed pages were just freed | `attach-in-return` |
| a result written over an input that is mapped privately | `rewritten-input`, `truncated-map` |
| scratch files that are mapped and removed, with a count of those that the keeper holds | `deleted-scratch` |
| new private mappings of a file that is written through a shared one | `stale-mapping` |
| writes and reads of 8 to 31 MB under a timer of 50 ms | `write-under-timer`, `big-reads` |
| SIGTERM from outside, and only then the input with which a second thread would exit | `killed-but-succeeds` |
| SIGUSR2 and SIGCHLD for a process with an idle second thread | `main-thread-signal`, `child-signal-thread` |
| SIGTERM for a group while it forks; SIGWINCH during a thread's blocked write | `fork-after-kill`, `resized-window` |
| sampling until an alarm; a large reservation, and then a lower limit | `replay-skips-work`, `replay-later-limit` |
| a firewall at home that resets its links to one host | `replay-after-reset` |

They do not try FUSE, Python's pools or the holes in security, which only their cases check. The new clients were not run without roam.

## Runs
Fixes were landing meanwhile, so the runs are of four commits, in this order. Each had seven cores of its own, and none was repeated.
In all: 15 runs, 387 faults, 3,805 processes, 3,090 moves seen and 389,347 numbered lines. **Not run, for lack of time:** 1001 with `--recover`; 1004; 1005 with `--recover`; 1006 with `--recover`.

| commit | seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|---|
| 7722aae | 1000 small | 20 | 312 | 269 | 21 | 0 | 50% | nothing |
| 7722aae | 1002 brisk `--recover` | 84 | 257 | 394 | 39 | 109 | 54% | nothing |
| 7722aae | 1003 tight | 12 | 80 | 24 | 15 | 0 | 39% | nothing |
| 7722aae | 1007 packed | 7 | 319 | 29 | 5 | 0 | 57% | nothing |
| 7722aae | 1008 small, wider | 22 | 235 | 179 | 34 | 0 | 35% | B6 (2), P3 (3), P1 (4) |
| 7722aae | 1004 mixed `--recover` | 23 | 145 | 96 | 2 | 5 | 43% | B11, B17: (1) |
| e45068c | 1001 large | 21 | 95 | 45 | 12 | 0 | 32% | nothing |
| e45068c | 1006 crowd | 25 | 854 | 630 | 83 | 0 | 50% | B11, P14: (1); P4, A2: (5) |
| e45068c | 1005 calm | 2 | 50 | 41 | 2 | 0 | 82% | nothing |
| 53d31f9 | 1016 small, wider | 24 | 269 | 257 | 7 | 0 | 40% | P4, A2: (5) |
| 53d31f9 | 1000 small `--recover` | 22 | 242 | 411 | 0 | 24 | 49% | P4, A2: (5); B1 (6); B9, V4: (7); R3 (8) |
| 53d31f9 | 1002 brisk | 86 | 294 | 327 | 121 | 0 | 54% | R3 (8) |
| 5606b7a | 1024 small `--recover`, wider | 19 | 301 | 337 | 8 | 20 | 49% | P3 (9) |
| 5606b7a | 1003 tight `--recover` | 13 | 60 | 17 | 0 | 5 | 39% | nothing |
| 5606b7a | 1007 packed `--recover` | 7 | 292 | 34 | 0 | 6 | 58% | nothing |

`commands` at e45068c: 27 of 32 held. U5, U7, M4 and P17 broke (10 to 13). U4 could not be built twice, for lack of Open MPI's headers and then its libraries; it then failed without roam, for a wrong `TMPDIR` of the check's own; with that mended it held at 5606b7a.
A first try of the wider clients did not compile, and ran nothing.

## Each breach
The bugs are told from the records, by their likeness to a case. All but (9) were known at dc0dbba; these seeds were not run on that commit.

| | what the record shows | bug | since then |
|---|---|---|---|
| 1 | a process that writes under a timer of 23 ms never ends; once in each of two runs | `write-under-timer` | mended, and not seen from 53d31f9 on |
| 2 | SIGUSR2 went to the idle second thread, 4 times | `main-thread-signal` | mended, and not seen from 53d31f9 on |
| 3 | a process that had been sent SIGTERM exited normally | `killed-but-succeeds` | mended, but see (9) |
| 4 | after a reset at home, two bodies computed 1.3 and 3.7 s after their parent had seen SIGPWR | the cause of `replay-after-reset`, without `--recover`: `loss-after-reset` | mended in 8d8cd72 |
| 5 | 7 processes in three runs were given up while their live host's disk stalled for 7.6 s or more | `host-disk-stall` | open |
| 6 | a body woke from its host's pause, and computed after its replay had begun | known, without a case | mended in 3fd657a |
| 7 | a CPU clock went back by 6 ms across a recovery | `replay-cpu-clock` | open at 5606b7a |
| 8 | `wait4` gave 0.25 of 0.90 s, and 1.29 of 2.21 s, for processes that ended at home after time away | probably `exit-in-move-time`; the records do not show whether a move was under way | open at 5606b7a |
| 9 | **new:** a process that had been held was sent SIGTERM, and was let catch up first. Its second thread read what was written after `kill` had returned, and exited with 77 | `held-outruns-kill`, which came with the fix of [signal-kills-held](bug-signal-kills-held.md). That case fails 3 of 3 at 5606b7a, where 8 of its 12 workers exit with 0. At dc0dbba it fails 2 of 2 with 3 workers, as many as have cores, which fits (3). Catching up watches one thread only, and the look at an exit does not count a signal that was put aside | open at 5606b7a |
| 10 | a `sleep` outlived `roam kill` | `kill-misses-child` | open at 5606b7a |
| 11 | a command on record lost its arguments after the 1,036th | `lost-command` | open at 5606b7a |
| 12 | three settings ended the daemon at a reload | `reload-stops-node` | open at 5606b7a |
| 13 | after 40 s, two users made 328 and 194 steps in 6 s | unequal shares: known as rare, without a case | open |
