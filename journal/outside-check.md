# The outside check

The outside check is a recorder and a judge that share no code with roam or with `tests/checker`. It is in [tests/outside](../tests/outside/README.md). It runs ordinary jobs of four users on
six nodes, each a process of its own, for 60 s of faults, records what the jobs send and get back, and holds that record against [the list of promises](../docs/promise-list.md).
The faults are crashes, pauses, cuts, killed daemons, runners and keepers, drains, shutdowns, full and stalled disks, lost packets, and an owner who takes a core and memory.
A seed fixes the jobs and the faults, and modulo 8 the kind of load. A whole check is eight seeds in a row, with and without `--recover`, and `commands`, which tries 41 further rows once each (39 up to f1cf9f24, 34 up to 7d22a8d, 32 up to ce3c95d).

## At 51cef441
A whole round. Each run had six cores of its own, four runs side by side. Nothing was left out, and none was repeated. In all: 16 runs, 400 faults, 5,044 processes, 2,003 moves seen.

| seed | faults | processes | moves | lost | recovered | rejoined | cores busy | broken |
|---|---|---|---|---|---|---|---|---|
| 9240 small | 25 | 297 | 246 | 25 | 0 | 0 | 54% | nothing |
| 9240 small `--recover` | 24 | 251 | 227 | 0 | 9 | 3 | 52% | nothing |
| 9241 large | 23 | 255 | 29 | 14 | 0 | 0 | 50% | nothing |
| 9241 large `--recover` | 21 | 93 | 24 | 2 | 6 | 6 | 50% | nothing |
| 9242 brisk | 98 | 452 | 290 | 132 | 0 | 0 | 65% | nothing |
| 9242 brisk `--recover` | 97 | 412 | 203 | 20 | 92 | 0 | 66% | nothing |
| 9243 tight | 11 | 116 | 23 | 6 | 0 | 0 | 49% | nothing |
| 9243 tight `--recover` | 11 | 98 | 28 | 0 | 4 | 4 | 51% | nothing |
| 9244 mixed | 21 | 284 | 61 | 28 | 0 | 0 | 43% | nothing |
| 9244 mixed `--recover` | 21 | 241 | 62 | 0 | 16 | 0 | 52% | nothing |
| 9245 calm | 0 | 44 | 26 | 0 | 0 | 0 | 93% | nothing |
| 9245 calm `--recover` | 0 | 34 | 9 | 0 | 0 | 0 | 97% | nothing |
| 9246 crowd | 18 | 934 | 257 | 116 | 0 | 0 | 67% | P19 |
| 9246 crowd `--recover` | 18 | 776 | 468 | 11 | 152 | 0 | 77% | B11 |
| 9247 packed | 6 | 414 | 27 | 1 | 0 | 0 | 74% | nothing |
| 9247 packed `--recover` | 6 | 343 | 23 | 0 | 2 | 4 | 77% | nothing |

`commands`: all 41 held. The check's first version was run too, unchanged. Its 32 `commands` held.

| seed | faults | processes | moves | lost | recovered | rejoined | cores busy | broken |
|---|---|---|---|---|---|---|---|---|
| 9250 brisk | 100 | 380 | 444 | 133 | 0 |  | 69% | nothing |
| 9250 brisk `--recover` | 101 | 269 | 363 | 11 | 82 |  | 70% | nothing |
| 9254 crowd | 13 | 911 | 439 | 113 | 0 |  | 73% | nothing |
| 9254 crowd `--recover` | 12 | 747 | 596 | 5 | 88 |  | 84% | nothing |

| run | what the record shows | cause |
|---|---|---|
| 9246, P19 | a process with three threads, at home and just released from a hold, set a handler. That got a value which had been sent 80 ms before | `--seed 9262 --habits rain --faults none --seconds 40` shows it 5 times at 51cef441, and 17 times at f1cf9f24. By reading, a signal is given the details of an earlier one that was put aside while the process caught up |
| 9246 `--recover`, B11 | four replays of racing threads stalled, and each was begun again. The fifth had run for 0.7 s when its host was paused for 3.9 s. It was still there, standing still and listed as recovering, 120 s after the last fault | **a hang in roam** |

### Second reading
Between f1cf9f24 and 51cef441 no test was loosened, the checker's rules are unchanged, and no promise in promises.md was reworded.

| change or argument | verdict |
|---|---|
| six cases mount bindfs with its subtype | needed, so that they still meet loans |
| CPython's `test_socket` waits for its client | as strict |
| an image cannot carry [which neighbours are apart](cause-seams.md#what-is-left) | refuted for neighbours that touch already, which `/proc/PID/maps` shows as two lines |
| [deferred opens](cause-opens-seen-from-outside.md#what-remains-and-why) and [stores by FUSE daemons](cause-stores-by-fuse-daemons.md) | trade-offs, as they say. Each has an exact and slower alternative, so they count as open |

## At 40d44807
This has the fixes for both breaches below. Each run had six cores of its own, and none was repeated.

| seed | narrowed to | faults | processes | moves | lost | recovered | rejoined | cores busy | broken |
|---|---|---|---|---|---|---|---|---|---|
| 9225 large |  | 15 | 97 | 33 | 18 | 0 | 0 | 48% | nothing |
| 9226 brisk `--recover` |  | 72 | 293 | 375 | 28 | 122 | 0 | 75% | nothing |
| 9230 crowd |  | 20 | 744 | 365 | 214 | 0 | 0 | 74% | nothing |
| 9230 crowd `--recover` | `--habits hoards rewrites browses imports table forks heap pool` | 20 | 638 | 477 | 39 | 300 | 51 | 85% | nothing |

## Wider clients and faults, at f1cf9f24
Each run had six cores of its own, and none was repeated. Seed 9205 had the check as it was, and the others these additions. From here on a seed gives other jobs and faults than before.

| addition | for |
|---|---|
| `hoards` and `rewrites`: opens, stats, listings and mappings, held against a model, while the process replaces, renames, bars and rewrites its files, changes its limit and fills its descriptor table (F8). Without roam they gave no wrong answer in 2,400 steps | starts on hosts |
| the fault `half`: three nodes of six are cut off together. A job with bodies on all three must rejoin (V16) | rejoining |
| in `commands`: three hosts of six are cut off for a minute (V16); a host dies while it relays an input, which then changes (F6) | rejoining, relayed input |

| seed | narrowed to | faults | processes | moves | lost | recovered | rejoined | cores busy | broken |
|---|---|---|---|---|---|---|---|---|---|
| 9205 calm |  | 5 | 49 | 26 | 5 | 0 | 0 | 83% | nothing |
| 9205 calm `--recover` |  | 5 | 41 | 40 | 0 | 8 | 0 | 88% | nothing |
| 9200 small | `--habits hoards rewrites browses` | 19 | 271 | 231 | 42 | 0 | 0 | 54% | nothing |
| 9200 small `--recover` | `--habits hoards rewrites browses` | 21 | 185 | 138 | 15 | 17 | 6 | 43% | V1 |
| 9202 brisk | `--habits hoards rewrites browses imports table` | 108 | 695 | 245 | 170 | 0 | 0 | 67% | nothing |
| 9204 mixed | `--faults keeper --seconds 30` | 10 | 223 | 46 | 0 | 0 | 0 | 68% | nothing |
| 9206 crowd | `--faults half outage blackout` | 6 | 836 | 316 | 113 | 0 | 0 | 63% | nothing |
| 9206 crowd `--recover` | `--faults half` | 9 | 450 | 281 | 2 | 8 | 46 | 54% | V1 |
| 9208 small |  | 21 | 351 | 265 | 18 | 0 | 0 | 52% | nothing |
| 9214 crowd `--recover` | `--faults half outage blackout keeper crash` | 16 | 700 | 264 | 8 | 74 | 34 | 62% | B6, V1 |
| 9222 crowd `--recover` |  | 15 | 505 | 364 | 7 | 148 | 107 | 76% | nothing |

Of `commands` only the two new ones were run. Both held, and both fail with `--spoil`. After the minute, all bodies went on within 0.6 s. Home sent the input 1.02 times, and 0.04 times after the change.
`spoil.py` caught 52 spoils of 53. The one for U14 dropped no event, by a mistake of its own. It was mended, and is caught in a record whose home did not crash after its keeper's death.

| run | what the record shows | cause |
|---|---|---|
| 9200, 9206 and 9214, V1 | nine processes were not recovered. Each reason that was read says that home could not read a file that the process had mapped | the file had since been barred, and the keeper opened it anew. [Mended](cause-replay-after-chmod.md) for local files. It was first to become one more kind that is not recovered, since an open file would show; but the keeper's canaries hold such files open already |
| 9214, B6 | a process that had been held, and had then run away for 3.7 s, got SIGTERM. It came home, and wrote for 1.4 s more | it was catching up. `tests/cases/held-outlives-term` made a wrong answer of that, at 6ea925e too. [Narrowed, and still open](cause-news-while-catching-up.md): such a process can still write for over a second, and the rule for B6 is unchanged |

## At f1cf9f24
This has the fix for the held orphan below. Each run had four cores, beside `make test`. A first run of 9103 without the flag was ended after 20 s to free the cores, and has no verdict.

| seed | check | narrowed to | faults | processes | in one job | moves | lost | recovered | rejoined | cores busy | broken |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9105 large `--recover` | new |  | 16 | 49 | 12 | 36 | 0 | 7 | 5 | 55% | nothing |
| 9105 large | new |  | 19 | 126 | 64 | 27 | 13 | 0 | 0 | 68% | nothing |
| 9103 packed `--recover` | new |  | 11 | 170 | 52 | 18 | 0 | 11 | 5 | 80% | nothing |
| 9118 crowd `--recover` | new |  | 18 | 362 | 91 | 441 | 15 | 181 | 0 | 91% | nothing |
| 9103 packed | new |  | 11 | 321 | 52 | 13 | 30 | 0 | 0 | 79% | nothing |

`commands`: all 39 held, on four cores.

**This is not a whole round.** With those at f948b765, seven of the eight kinds of load were run with and without `--recover`, and `calm`, which is for B12, not at all. The run that showed the held orphan was not made again.
`spoil.py` was not run, so its five new spoils are untried.

## At f948b765
These runs were made by one who had written none of roam. Each had **four cores**, so each node had 0.6 of one, while `make test` or builds used the rest of the machine. None was repeated.
*Old* is the check before the additions below, and *new* after them.

| seed | check | narrowed to | faults | processes | in one job | moves | lost | recovered | rejoined | cores busy | broken |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9102 crowd `--recover` | old |  | 24 | 473 | 82 | 314 | 8 | 122 | 31 | 79% | nothing |
| 9102 crowd | old |  | 23 | 690 | 111 | 193 | 181 | 0 | 0 | 84% | nothing |
| 9110 crowd `--recover` | new | `--faults blackout outage blackout keeper runners` | 14 | 458 |  | 261 | 9 | 209 | 132 | 86% | B11, A2, V12, C12, U13 |
| 9106 brisk `--recover` | new |  | 110 | 234 | 56 | 279 | 27 | 100 | 0 | 78% | nothing |
| 9104 small | new |  | 21 | 149 | 45 | 109 | 13 | 0 | 0 | 48% | nothing |
| 9104 small `--recover` | new |  | 20 | 131 | 35 | 130 | 1 | 13 | 5 | 68% | nothing |
| 9106 brisk | new |  | 109 | 352 | 48 | 197 | 131 | 0 | 0 | 70% | nothing |
| 9108 mixed `--recover` | new |  | 14 | 126 | 33 | 81 | 1 | 9 | 0 | 67% | nothing |
| 9108 mixed | new |  | 15 | 148 | 44 | 47 | 10 | 0 | 0 | 55% | nothing |
| 9107 tight `--recover` | new |  | 12 | 36 | 6 | 23 | 0 | 4 | 3 | 77% | nothing |
| 9107 tight | new |  | 13 | 43 | 10 | 18 | 5 | 0 | 0 | 78% | nothing |

| run | what the record shows | cause |
|---|---|---|
| 9110, B11, C12 and A2 | a parent at home, just released from a hold, was killed inside `posix_spawn`. Its child never ran again. On an idle cluster 150 s later, `roam ps` still had the dead parent as held | **a hang in roam**. `tests/cases/vfork-orphan-held` came with its fix |
| 9110, V12 | two processes were "recovered" just after an outage | a flaw of the new rule. Their runners had been killed earlier, and their replays sat out two outages and rightly went on. The rule now leaves out a body that is a replay, and the kept record passes it |
| 9110, U13 | `roam set` refused jobs with `--on` or `--shuffle`, clearly, with status 1 | a flaw of the new rule, which had guessed 125 |

Of `commands`, only the five new ones were run here. V12, V13, V15 and U14 held; a first U14 was ended early, to free the cores.
U13 **failed** at first, on nodes with 0.7 of a core: for a job with eight workers on four nodes that got 2.3 cores, `roam why --job` said `round-trips`, and the check wanted `cluster`.
Calls do wait on a throttled home, so that may be true; it was not looked into. The check now has whole cores, and held. All five fail with `--spoil`.

### What was added to the check
From here on a seed gives other jobs and faults than before. The four habits were first run without roam, and gave no wrong answer.

| addition | for |
|---|---|
| `imports`: ten programs at once, each of which looks for, opens, reads or maps 120 files (F5) | starts on hosts. Nothing changes in place, so it must be recovered |
| `table`: reads of up to 8 MB of a file whose words are revised and announced (F6, F1) | relayed input |
| `pool`: a plain counter under a semaphore in a shared file (C15) | a pool's lock |
| `races`: three threads whose calls depend on the order of a lock (V13) | rewinding |
| outages of 11 to 22 s, some in one direction; rules that the body stands still, and then goes on itself (V14, V12) | rejoining |
| `roam why --job` and `roam set` amid the faults; the list of unfinished processes (U12 to U14) | the new commands |
| in `commands`: 40 bodies in an outage with dead daemons and signals; a wait that runs out; two rewindings; a changed limit; a power cut | V12, V15, V13, U13, U14 |

Reading back what a guest has written is tried only by `checkpoint` and `large`. File servers (F7) are not tried, nor is the wait of 90 s for half of a job's hosts.

**One rule was tightened.** `browses` had been excused from recovery as `reader` is. The promises allow that, since its files are rewritten in place. But both were excused for any reason with the word "replay".
Now it must be a changed file, and each other habit has only its own reasons.

### Second reading of changed tests
| change | verdict |
|---|---|
| the floor on trips in `shared_memory.rs`; `ctrl-c-hangs-pool` without its native run; the paused host's pending stop; the matrix's wait for a point after its move | as strict |
| the checker let a body sit out any two faults that overlapped | weaker than recovery.md. It now asks for three nodes, or both of two |
| three cases set `outage_seconds = 0` | no test in a lab was left in which a wait runs out. V15 of `commands` has one |
| the three `big-reads` cases give their file a writer, so that reads still go home | they try the same path as before. Without the writer two pass, and `big-reads-stopped` does not see its reads begin: under 20 MB of its zeros cross the link |

## At 7d22a8d
The round was repeated after the last fix, by one who had written some of the code, with the scripts unchanged: seeds 9024 to 9031, with and without `--recover`, four at a time on six cores each.
All 16 runs held, and 34 of 34 `commands`. The breach of the round before, a replay that is given to a host over its dead link, is not mended, and did not recur.

## At 3ad33f8
Each run had six cores of its own, three runs side by side. Nothing was left out, and none was repeated. In all: 16 runs, 364 faults, 3,027 processes, 2,377 moves seen.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 9008 small | 15 | 123 | 258 | 17 | 0 | 40% | nothing |
| 9008 small `--recover` | 15 | 112 | 315 | 0 | 10 | 45% | nothing |
| 9009 large | 15 | 99 | 11 | 6 | 0 | 53% | nothing |
| 9009 large `--recover` | 14 | 60 | 20 | 0 | 8 | 63% | nothing |
| 9010 brisk | 95 | 274 | 289 | 121 | 0 | 63% | nothing |
| 9010 brisk `--recover` | 96 | 143 | 315 | 33 | 92 | 67% | nothing |
| 9011 tight | 14 | 102 | 26 | 16 | 0 | 59% | nothing |
| 9011 tight `--recover` | 14 | 71 | 25 | 0 | 11 | 58% | nothing |
| 9012 mixed | 18 | 235 | 76 | 21 | 0 | 64% | nothing |
| 9012 mixed `--recover` | 18 | 131 | 72 | 1 | 16 | 58% | nothing |
| 9013 calm | 0 | 52 | 21 | 0 | 0 | 94% | nothing |
| 9013 calm `--recover` | 0 | 42 | 22 | 0 | 0 | 94% | nothing |
| 9014 crowd | 21 | 595 | 424 | 54 | 0 | 72% | nothing |
| 9014 crowd `--recover` | 19 | 522 | 448 | 3 | 66 | 66% | P5, P16 |
| 9015 packed | 5 | 262 | 33 | 3 | 0 | 77% | nothing |
| 9015 packed `--recover` | 5 | 204 | 22 | 0 | 2 | 77% | nothing |

`commands`: all 34 held.

| run | what the record shows | cause |
|---|---|---|
| 9014 `--recover`, P16 | n4 shut down cleanly, was off from 8.5 s, and was back at 11.15 s. n3 crashed at 8.7 s. Six of n3's processes, of both homes, were given up at 11.8 to 12.0 s, and within 0.4 s were on record as lost on n4 too, "the link to n4 broke". One of them ended by SIGPWR at its second real loss, as "lost 3 times" | **open**, without a case, and not tried on 6ea925e. By the record alone: their replays went to a link to n4's earlier boot, which was not yet known to be dead. [replay-on-dead-link](bugs/replay-on-dead-link.md) covers only a link that is known to have ended. The judge found no wrong answer |
| 9014 `--recover`, P5 | 48 processes of one job outlived the kill of their keeper. They went on moving and ended with their own statuses, and no process got SIGKILL | most likely a flaw of the check. `run` reads the keeper's PID from a file that `user.py` emptied and rewrote at each look; a crash left another job's empty. That file is now replaced by a rename. No rule was changed, and nobody else has checked that change |

### What was added to the check
From here on a seed gives other jobs and faults than before. No rule was loosened for the earlier habits.

| addition | how it is kept to what is native |
|---|---|
| `rain`: three threads under five ignored signals, with changing handlers and masks (P19) | Linux queues an ignored signal that the first thread blocks, and wakes another thread for it. So the first thread blocks only the one that all others block |
| `pidfds`: a wait that must not block follows a readable pidfd (C10) | |
| `doomed`: the parent is killed while its child of `posix_spawn` waits at a FIFO (C12) | its computing is not watched, since the orphan's replay rightly repeats it after the parent's end |
| `guarded`: guards come and go below a thread's stack (C11) | |
| `large`: writes and reads of 2 to 32 MB (P20) | |
| up to three outages of a home's link in a row, and four in `commands` (V10) | an outage excuses neither a third loss nor a lost image |

The five habits were run without roam, and gave no wrong answer once the mistake below was mended. `spoil.py` caught all 47 spoils, P5 and V2 only on further records. Both new `commands` fail with `--spoil`.

### Other runs
These are not counted in the list, but for V10. None of the 16 runs drew an outage, so two more were made of those.

| seed | commit | narrowed to | faults | processes | lost | recovered | broken |
|---|---|---|---|---|---|---|---|
| 9000 small `--recover` | ca26590 | the new habits and `chatty`; five kinds of fault | 30 | 120 | 0 | 32 | B13, natively too: `guarded` jumped out of a handler, which resets the rounding |
| 9004 mixed | ca26590 | | 27 | 156 | 18 | 0 | nothing |
| 9002 brisk `--recover` | 49aee7f | the new habits | 93 | 193 | 20 | 87 | R4: an orphan of `posix_spawn` was lost, and that was recorded under its dead parent's PID. aa73296 is the fix |
| 9006 crowd | 49aee7f | | 23 | 675 | 122 | 0 | nothing |
| 9016 small `--recover` | 3ad33f8 | outages | 4 | 148 | 0 | 32 | nothing |
| 9020 mixed `--recover` | 3ad33f8 | outages and crashes | 14 | 181 | 6 | 29 | nothing. The rules excused the six; the record was not kept |
| 9022 crowd | 3ad33f8 | killed keepers, with the renamed file | 10 | 842 | 0 | 0 | nothing; P5 held in 294 |

V10 and V11 of `commands` also held at ca26590.

## At ce3c95d
This followed the last fix, [stopped-replay](bugs/stopped-replay.md). The seeds are new, so 8054, which showed that bug, is not among them. Each run had five cores of its own, so that each node had 0.75 of one. Nothing was left out, and none was repeated.
In all: 16 runs, 390 faults, 3,463 processes, 2,684 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 8056 small | 19 | 242 | 136 | 15 | 0 | 62% | nothing |
| 8056 small `--recover` | 20 | 171 | 129 | 1 | 8 | 59% | nothing |
| 8057 large | 21 | 122 | 37 | 11 | 0 | 64% | nothing |
| 8057 large `--recover` | 24 | 67 | 38 | 1 | 11 | 61% | nothing |
| 8058 brisk | 90 | 224 | 347 | 139 | 0 | 67% | nothing |
| 8058 brisk `--recover` | 88 | 170 | 486 | 44 | 80 | 74% | nothing |
| 8059 tight | 11 | 106 | 35 | 3 | 0 | 62% | nothing |
| 8059 tight `--recover` | 11 | 78 | 25 | 0 | 3 | 61% | nothing |
| 8060 mixed | 18 | 205 | 105 | 9 | 0 | 63% | nothing |
| 8060 mixed `--recover` | 18 | 175 | 93 | 1 | 6 | 64% | nothing |
| 8061 calm | 0 | 43 | 17 | 0 | 0 | 85% | nothing |
| 8061 calm `--recover` | 0 | 35 | 19 | 0 | 0 | 89% | nothing |
| 8062 crowd | 26 | 756 | 448 | 134 | 0 | 69% | nothing |
| 8062 crowd `--recover` | 26 | 631 | 731 | 2 | 72 | 81% | V1 |
| 8063 packed | 9 | 239 | 18 | 8 | 0 | 69% | nothing |
| 8063 packed `--recover` | 9 | 199 | 20 | 1 | 2 | 65% | nothing |

`commands`: all 32 held.

| run | what the record shows | cause |
|---|---|---|
| 8062 `--recover` | a process on n3 logged at 23.59 s the step in which it calls `posix_spawn`, and never logged that child's birth. n3 crashed at 24.17 s. The process's user sent it SIGKILL at 25.81 s, and its parent saw that status at 30.82 s. At 31.15 s a loss was recorded under its PID: "it could not be recovered: its parent has ended" | **open** ([vfork-orphan-lost](bugs/vfork-orphan-lost.md)), and no fix has been tried. By reading, what was lost is the child, which still ran in [its dead parent's body](bugs/killed-in-fork.md#attacks). `leave_body` rules out the recovery of such a body, and did so before the last fix. recovery.md does not list that kind, so V1 is broken. The judge found no wrong answer |

## At ce0054c
Each run had five cores of its own, so that each node had 0.75 of one. Nothing was left out, and none was repeated. In all: 16 runs, 391 faults, 3,673 processes, 1,942 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 8048 small | 21 | 229 | 142 | 17 | 0 | 58% | nothing |
| 8048 small `--recover` | 22 | 188 | 136 | 1 | 18 | 58% | nothing |
| 8049 large | 24 | 166 | 34 | 23 | 0 | 62% | nothing |
| 8049 large `--recover` | 24 | 126 | 29 | 0 | 12 | 59% | nothing |
| 8050 brisk | 86 | 336 | 348 | 105 | 0 | 71% | nothing |
| 8050 brisk `--recover` | 86 | 220 | 407 | 20 | 61 | 64% | A2, P4 |
| 8051 tight | 12 | 79 | 29 | 6 | 0 | 54% | nothing |
| 8051 tight `--recover` | 13 | 64 | 37 | 0 | 5 | 60% | nothing |
| 8052 mixed | 20 | 271 | 61 | 23 | 0 | 54% | nothing |
| 8052 mixed `--recover` | 20 | 160 | 76 | 1 | 26 | 62% | nothing |
| 8053 calm | 2 | 37 | 26 | 0 | 0 | 84% | nothing |
| 8053 calm `--recover` | 2 | 45 | 24 | 0 | 0 | 86% | nothing |
| 8054 crowd | 21 | 728 | 220 | 116 | 0 | 62% | nothing |
| 8054 crowd `--recover` | 20 | 570 | 327 | 31 | 237 | 75% | R2 |
| 8055 packed | 9 | 242 | 22 | 2 | 0 | 67% | nothing |
| 8055 packed `--recover` | 9 | 212 | 24 | 0 | 3 | 72% | nothing |

`commands`: all 32 held.

| run | what the record shows | cause |
|---|---|---|
| 8054 `--recover` | a process was being replayed on a host that was cut off at 34.40 s. It was sent SIGSTOP at 34.54 s, and its parent saw the stop 3 ms later. The replay computed for another 1.3 s. It wrote nothing meanwhile, and the process later ended rightly | **new**, and mended in ce3c95d: [stopped-replay](bugs/stopped-replay.md). `await_obedience` did not wait for the host of a replay, so the fix of [stop-seen-early](bugs/stop-seen-early.md) did not cover one. That broke V6 too, which the judge does not count in these runs |
| 8050 `--recover` | a process lost n5 at 50.07 s, and its replay was lost on n4 at 50.29 s, "with no fault there". But n4 was paused from 47.70 to 50.22 s, and its runners were sent SIGKILL at 48.52 s. The process was recovered, and ended rightly | most likely a flaw of the judge. Under cgroup v1 a frozen process dies only when it is thawed, so the link could not break before 50.22 s. The judge dates the kill from its sending, and discards it as older than the process's last run elsewhere. The judge was not changed |

That second recovery took 15.1 s, which breaks no row. Home's daemon was killed 0.6 s into it, and 15 s is how long a keeper waits for the daemon to answer a request for room. So such a request was probably lost.

## A part of the check, at 9a5b5b0
Five runs were made once each, on five cores, while further fixes were landing. The list of promises does not include them.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 8040 small `--recover` | 20 | 256 | 267 | 2 | 13 | 60% | nothing |
| 8042 brisk `--recover` | 107 | 232 | 498 | 20 | 80 | 69% | nothing |
| 8043 tight | 15 | 114 | 21 | 10 | 0 | 51% | nothing |
| 8046 crowd | 19 | 814 | 385 | 177 | 0 | 62% | nothing |
| 8047 packed `--recover` | 10 | 200 | 27 | 0 | 8 | 66% | nothing |

Thirteen of the scripts below were run again under `--on`, and ten of those with ordinary placement. One differed, only in whether a worker had used 50 ms of CPU time.

## At a224000
Each run had five cores of its own, so that each node had 0.75 of one. Nothing was left out, and none was repeated. In all: 16 runs, 399 faults, 3,447 processes, 2,495 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 8000 small | 20 | 200 | 241 | 25 | 0 | 52% | nothing |
| 8000 small `--recover` | 22 | 180 | 166 | 2 | 7 | 52% | nothing |
| 8001 large | 12 | 124 | 13 | 11 | 0 | 52% | nothing |
| 8001 large `--recover` | 12 | 63 | 23 | 2 | 2 | 56% | nothing |
| 8002 brisk | 97 | 290 | 356 | 104 | 0 | 69% | nothing |
| 8002 brisk `--recover` | 98 | 154 | 499 | 28 | 67 | 66% | nothing |
| 8003 tight | 11 | 60 | 37 | 10 | 0 | 59% | nothing |
| 8003 tight `--recover` | 13 | 51 | 40 | 0 | 7 | 57% | nothing |
| 8004 mixed | 18 | 220 | 52 | 23 | 0 | 50% | nothing |
| 8004 mixed `--recover` | 21 | 190 | 84 | 0 | 14 | 55% | nothing |
| 8005 calm | 3 | 42 | 15 | 0 | 0 | 85% | nothing |
| 8005 calm `--recover` | 3 | 43 | 9 | 0 | 0 | 89% | nothing |
| 8006 crowd | 27 | 675 | 405 | 51 | 0 | 70% | nothing |
| 8006 crowd `--recover` | 26 | 572 | 512 | 9 | 81 | 70% | P11 |
| 8007 packed | 8 | 310 | 22 | 20 | 0 | 68% | nothing |
| 8007 packed `--recover` | 8 | 273 | 21 | 0 | 2 | 67% | nothing |

`commands`: all 32 held.

In 8006 `--recover` a handler ran 3.7 s after its signal was sent, behind a backlog of others. That is **new and open:** [queued-in-crowd](bugs/queued-in-crowd.md).

Four further packed seeds were run once each, to look for [the kills on a packed home](bugs/packed-home-kills.md). They do not count in the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 8015 packed `--recover` | 8 | 224 | 29 | 0 | 3 | 78% | nothing |
| 8023 packed `--recover` | 14 | 222 | 33 | 0 | 2 | 70% | nothing |
| 8031 packed `--recover` | 13 | 218 | 41 | 0 | 5 | 63% | nothing |
| 8039 packed `--recover` | 13 | 209 | 30 | 0 | 4 | 70% | nothing |

Three rows that had never been tried in full were tried once each.

| row | trial |
|---|---|
| B18 | one job forked 2,000 processes, 20 of 800 MB and the rest of 50 MB, on eight nodes of 1,500 MB. Two hosts crashed meanwhile. Three processes there ended by SIGPWR, and 1,997 ended rightly and wrote their line once, in 88 s with 1,740 moves. Larger clusters were not tried |
| M2 | with a script in place of logind, and no other host, guests stopped 10 s after the owner came to the keyboard and were back 7 s after he left. A larger reserve took them from 602 to 301 MB in 4 s. All ended rightly |
| C1 | **broken** twice. Some 330 calls were each made up to 1,200 times, with random descriptors, numbers and pointers, good and bad: 392,000 calls, natively and under `--on`. For half of them the memory was compared too, and they were also made under `--recover`. Most failed, as they were meant to. Calls whose results name or depend on PIDs, times, inodes or devices differed and could not be judged, and `landlock_restrict_self` showed the documented `no_new_privs`. That left [label-size](bugs/label-size.md), which is mended, and [empty-signal-stack](bugs/empty-signal-stack.md), which is open |

**Real programs.** 34 scripts were run on three nodes, and their output compared with a native run's: R's `parallel` and profiler; Python's pools, asyncio, shared memory, SQLite, joblib, h5py, pandas, Dask and a Jupyter kernel;
Fortran, C++ with LTO, gprof, gcov and valgrind; MPI, Java, Node.js, Perl, Ruby, LuaJIT, Go, SBCL and Erlang; git, CMake, rsync, archives and GNU parallel; tmux, job control, `timeout` and `ulimit`; user namespaces; and rebuilding a program while it runs.

| mode | scripts | result |
|---|---|---|
| ordinary placement, `--on`, `--shuffle 40` | 34 | none differed. Four had flaws of their own at first, and so lack a valid run in some of these modes. One was stopped after 70 s under `--shuffle`, while its `sort` was still starting compressors |
| `--recover --on` | 24 | none differed. One was stopped after 70 s, while it profiled three million Python calls: [each reading of the clock is a call](../docs/recovery.md#what-it-costs) |
| `--confine` | 24 | two differed as documented: `tar` named `nobody` as the owner of root's files, and a header outside the folders was not found |
| `--recover --shuffle 1500`, with a host crashing every 10 s | 14 | none differed; 40 processes were recovered, and none was lost |

SBCL, Erlang, and the programs in user namespaces computed almost wholly at home, so they say little.

## At 6753109
Each run had five cores of its own, so that each node had 0.75 of one. Nothing was left out, and none was repeated. In all: 16 runs, 383 faults, 2,912 processes, 2,850 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 7000 small | 28 | 154 | 227 | 23 | 0 | 55% | nothing |
| 7000 small `--recover` | 26 | 147 | 183 | 2 | 16 | 62% | nothing |
| 7001 large | 17 | 175 | 26 | 11 | 0 | 56% | nothing |
| 7001 large `--recover` | 16 | 63 | 30 | 3 | 11 | 51% | nothing |
| 7002 brisk | 90 | 322 | 350 | 81 | 0 | 71% | nothing |
| 7002 brisk `--recover` | 90 | 207 | 542 | 23 | 77 | 74% | nothing |
| 7003 tight | 11 | 102 | 33 | 7 | 0 | 60% | nothing |
| 7003 tight `--recover` | 11 | 89 | 34 | 1 | 8 | 63% | nothing |
| 7004 mixed | 12 | 119 | 96 | 13 | 0 | 56% | nothing |
| 7004 mixed `--recover` | 15 | 99 | 74 | 2 | 6 | 55% | nothing |
| 7005 calm | 3 | 37 | 9 | 4 | 0 | 80% | nothing |
| 7005 calm `--recover` | 3 | 37 | 23 | 0 | 3 | 85% | nothing |
| 7006 crowd | 18 | 512 | 511 | 87 | 0 | 72% | nothing |
| 7006 crowd `--recover` | 19 | 454 | 645 | 4 | 59 | 84% | nothing |
| 7007 packed | 12 | 233 | 31 | 24 | 0 | 69% | nothing |
| 7007 packed `--recover` | 12 | 162 | 36 | 3 | 12 | 60% | A2, P4 |

`commands`: all 32 held.

In 7007 `--recover` the kernel killed a held worker at a home of 1,200 MB, after 12.7 s. Most of that memory was one job's: workers that had been held for memory since 3.3 s, and whose moves to a node that was cut off had failed;
a snapshot of 235 MB; and a guest of 244 MB that had come home for a `clone` at 12.0 s. At 12.3 s two more of its workers began to run and grow, and at 12.6 s the first worker of another job touched 150 MB that its parent had reserved.
It is an instance of [the kills on a packed home](bugs/packed-home-kills.md).

Fourteen rows that the check does not reach were tried once each with scripts of their own. Two scripts, for L2 and S8, failed by flaws of their own, and were corrected and run again.

| row | trial |
|---|---|
| B15 | 40 homes had three workers each, and four nodes fell idle together. Each had work within 1 s and got one process, and none left again in 45 s. That is an eighth of the brief's herd |
| B16 | **broken:** a job of many calls took 1.7 times as long as on its home alone ([callers-slower](bugs/callers-slower.md)) |
| B18 | 500 processes of 50 MB ended rightly on eight nodes of 1 GB, with 433 moves. Larger jobs and clusters were not tried |
| P8 | two bodies stood still from 10 s after their home's crash, and were gone 1 s after it was back |
| L2 | eight workers of 250 MB on three nodes of 600 MB, and four with both hosts drained, ended rightly. Nobody was killed, and `roam why` gave the lack of memory as a reason |
| L6 | **broken:** four loops of `find` took 1.6 times as long as without roam (the same file) |
| M2 | guests took 0.97 of two cores of which one was reserved, stopped 3 s after the hours were changed to exclude them, and ended rightly. The keyboard and reserved memory were not tried |
| S2 | while a user of a fourth node sent 1.9 million packets at three others, a job spread within 1 s and nothing was lost |
| S4 | 112 attempts on another user's and root's files, processes and sockets had their native results at home, away, shuffled and under `--recover`, while that user's job read the files on the same host. A set-uid program gained nothing |
| S6 | while one user held 1,000 silent connections, started 400 followers and waits, and kept asking for listings, another's `run`, `ps` and `jobs` took 1.7 s at most |
| S7, S12 | random bytes were written into the runners of ten jobs, and into the keepers of ten. Those jobs were lost or killed, but for one, and both daemons and another user's guest went on. This is no aimed attack |
| S8 | none of 124 attempts to reach the user's own files, processes and sockets succeeded in a confined job, at home, away, shuffled or under `--recover`. A `stat` of `/proc/PID/mem` was let pass |
| S11 | a body shared no namespace with its host's daemon, and had an empty root. Three neighbours grew to 1,200 MB on a host of 800 MB, and nobody died |

## At 840664f
Each run had six cores of its own, so that each node had 0.9 of one. Nothing was left out, and none was repeated. In all: 16 runs, 405 faults, 3,747 processes, 3,043 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 5008 small | 28 | 186 | 252 | 24 | 0 | 55% | nothing |
| 5008 small `--recover` | 27 | 97 | 279 | 1 | 14 | 52% | nothing |
| 5009 large | 17 | 178 | 43 | 12 | 0 | 54% | nothing |
| 5009 large `--recover` | 15 | 135 | 49 | 2 | 9 | 51% | V1 |
| 5010 brisk | 98 | 360 | 316 | 111 | 0 | 57% | nothing |
| 5010 brisk `--recover` | 101 | 216 | 495 | 36 | 87 | 64% | nothing |
| 5011 tight | 14 | 113 | 41 | 5 | 0 | 57% | nothing |
| 5011 tight `--recover` | 13 | 82 | 54 | 0 | 2 | 68% | nothing |
| 5012 mixed | 17 | 185 | 102 | 11 | 0 | 65% | nothing |
| 5012 mixed `--recover` | 16 | 184 | 132 | 2 | 12 | 63% | nothing |
| 5013 calm | 1 | 53 | 14 | 0 | 0 | 94% | nothing |
| 5013 calm `--recover` | 1 | 43 | 12 | 0 | 0 | 96% | nothing |
| 5014 crowd | 20 | 831 | 613 | 110 | 0 | 75% | nothing |
| 5014 crowd `--recover` | 21 | 656 | 601 | 10 | 124 | 71% | nothing |
| 5015 packed | 8 | 243 | 21 | 2 | 0 | 57% | nothing |
| 5015 packed `--recover` | 8 | 185 | 19 | 0 | 1 | 65% | A2, P4 |

`commands`: all 32 held.

| run | what the record shows | cause |
|---|---|---|
| 5009 `--recover` | a process with one thread lost its host just after it had reaped its child. Three replays all differed at that `wait4`, and it ended by SIGPWR | **new and open:** [replay-stale-output](bugs/replay-stale-output.md). ae7be01 has it too |
| 5015 `--recover` | the kernel killed six processes at two homes of 1,200 MB: three from 18.4 to 19.7 s, one at 22.5 s, and two at 55.3 and 57.3 s. It first killed runners there, which cost no guest. Each time a guest of some 200 MB was being copied home, and two of the six were such guests. Meanwhile other workers grew, by touching memory that their parent had reserved or that they shared with it | **open**. By its likeness it is the known `unseen-growth` beside a return home, as in seed 4007 below. The record does not show what the keepers had granted. Natively the jobs would not have fitted in their homes |

To learn whether the fixes since ae7be01 had caused those kills, 16 further packed seeds were run with `--recover`, once each, with the two programs side by side. They do not count in the list.

| at | held | broke P4, and how often |
|---|---|---|
| ae7be01 | 5031, 5055, 5071, 5095, 5111, 5135 | 5047 (1), 5119 (1) |
| 840664f | 5063, 5087, 5103 | 5023 (1), 5039 (2), 5079 (2), 5127 (4), 5143 (2) |

The first breach of each run was a kill on one of the two homes, in 5127 that of a guest. These records were not read further. So the bug is older than those fixes, but **they may have made it more frequent**:
five runs in eight against two in eight. Chance alone gives such a difference about one time in six, and the seeds differ. No commit has been singled out. Those that changed the granting of memory are 0e69801, fcd5773, 7c291ba, 41c4312 and 55707cf.
Further runs with equal seeds [confirmed the rise, and narrowed it down](bugs/packed-home-kills.md).

## At ae7be01
Each run had six cores of its own, so that each node had 0.9 of one. Nothing was left out, and none was repeated. In all: 16 runs, 416 faults, 3,687 processes, 2,828 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 5000 small | 21 | 197 | 155 | 15 | 0 | 57% | nothing |
| 5000 small `--recover` | 21 | 161 | 171 | 0 | 17 | 47% | nothing |
| 5001 large | 21 | 181 | 44 | 11 | 0 | 55% | nothing |
| 5001 large `--recover` | 18 | 139 | 57 | 0 | 3 | 59% | nothing |
| 5002 brisk | 100 | 277 | 440 | 108 | 0 | 62% | nothing |
| 5002 brisk `--recover` | 101 | 155 | 678 | 50 | 134 | 67% | nothing |
| 5003 tight | 13 | 84 | 36 | 2 | 0 | 58% | nothing |
| 5003 tight `--recover` | 14 | 70 | 28 | 1 | 8 | 51% | nothing |
| 5004 mixed | 25 | 148 | 49 | 20 | 0 | 43% | nothing |
| 5004 mixed `--recover` | 25 | 126 | 68 | 0 | 15 | 50% | nothing |
| 5005 calm | 1 | 54 | 30 | 3 | 0 | 87% | nothing |
| 5005 calm `--recover` | 1 | 45 | 23 | 0 | 2 | 90% | nothing |
| 5006 crowd | 18 | 834 | 555 | 52 | 0 | 68% | nothing |
| 5006 crowd `--recover` | 19 | 757 | 446 | 2 | 52 | 71% | nothing |
| 5007 packed | 9 | 278 | 18 | 0 | 0 | 74% | nothing |
| 5007 packed `--recover` | 9 | 181 | 30 | 0 | 0 | 67% | nothing |

`commands`: 29 of 32 held, one broke, and two could not be set up.

| row | what happened | cause |
|---|---|---|
| P17 **broken** | 40 s after a second user had come, the first one's two jobs made 155 and 215 steps in 6 s, and the second one's 244. That is 66% of the first's, and 70% is asked | **open**, without a case: the known issue of unequal shares, whose cause has not been found. The check does not record where the processes were. Three further runs that did record it held, with 84 to 89% |
| L3 | two guests were not both on the disk 5 s after an owner had taken their host's memory | not known, since the check keeps no record. In six further runs that would have printed their states, both were on the disk and the row held |
| U4 | its program could not be compiled | the machine lacked Open MPI's header. With that, the row was run once and held |

The further runs were made to find causes, and do not count in the list. The kill at home in seed 4007, below, did not come again, but its cause is still open (`unseen-growth`).

## At be4c130
Each run had six cores of its own, so that each node had 0.9 of one. Nothing was left out, and none was repeated. In all: 16 runs, 407 faults, 4,182 processes, 2,429 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 4000 small | 24 | 342 | 168 | 15 | 0 | 57% | nothing |
| 4000 small `--recover` | 23 | 224 | 201 | 7 | 6 | 68% | nothing |
| 4001 large | 16 | 132 | 23 | 17 | 0 | 43% | nothing |
| 4001 large `--recover` | 14 | 96 | 45 | 0 | 13 | 65% | nothing |
| 4002 brisk | 90 | 374 | 349 | 80 | 0 | 63% | B11, B17, P14 |
| 4002 brisk `--recover` | 93 | 213 | 362 | 23 | 73 | 71% | nothing |
| 4003 tight | 10 | 87 | 49 | 3 | 0 | 59% | nothing |
| 4003 tight `--recover` | 9 | 55 | 28 | 0 | 1 | 76% | P5 |
| 4004 mixed | 25 | 274 | 78 | 24 | 0 | 54% | nothing |
| 4004 mixed `--recover` | 25 | 250 | 86 | 3 | 9 | 57% | nothing |
| 4005 calm | 6 | 58 | 33 | 7 | 0 | 90% | nothing |
| 4005 calm `--recover` | 6 | 59 | 51 | 0 | 8 | 90% | nothing |
| 4006 crowd | 22 | 695 | 325 | 55 | 0 | 70% | B11, P14 |
| 4006 crowd `--recover` | 26 | 818 | 575 | 3 | 71 | 70% | nothing |
| 4007 packed | 9 | 288 | 27 | 11 | 0 | 68% | P4 |
| 4007 packed `--recover` | 9 | 217 | 29 | 1 | 8 | 65% | nothing |

`commands`: all 32 held.

| run | what the record shows | cause |
|---|---|---|
| 4002 and 4006 | a newborn that had been held waited for ever for its CPU timer's signal, once in each | **new**, and mended: [held-cpu-timer](bugs/held-cpu-timer.md) |
| 4007 | the kernel killed a held process at home, 3 s after the start. Two jobs had grown there at once by touching memory that they had reserved, a guest of 193 MB had to come home, and a held process ran for each of its signals | **open**, and without a case of its own. It is an instance of a known issue: such growth at home is seen only by samples. Natively the two jobs would have needed twice home's memory |
| 4003 `--recover` | a job outlived the killing of its keeper | a flaw of the recorder. It reads the keeper's PID from a file that the job's user keeps rewriting, and does not check its `kill`. The user's log has a rewrite within the 18 ms of that `kill`, and the keeper went on to move the job's processes and to record its end |

Seeds 4002 and 4006 were run again after the fixes, on three cores that were over 90% busy, and no process hung. The judge reported three things, all by flaws of its own or of the recorder's:
that `kill` again; a handler that was late because its process still had the signal blocked; and 2.5 ms of CPU time that a process had used just before its host was lost.

Nine rows that the check does not reach were tried once each by hand, at 405041b, and held.

| row | trial |
|---|---|
| R6 | the owner's loop got 0.99 of its core alone, and 0.96 beside a guest. Memory was not tried |
| L5 | a process that grew to 900 MB on hosts of 600 MB came home and ended rightly, under `--on` and under `--shuffle` |
| C6 | a process of 100 MB read its own `status`, `statm`, `stat` and `maps` away. Sizes were within 2 MB of a native run's, `stat` agreed with its CPU clock, and no mapping was roam's |
| S1 | 20 connections and datagrams of junk got no byte. A mark that filled a moving process's memory was in none of 9,962 frames, and one that was sent in clear was seen |
| S3 | a crashed node's datagrams were repeated 723 times in 15 s, half of them with a bit changed, and it was then listed as down |
| S5 | another user's `move`, `why`, `trace` and `kill` were refused, and no listing at home or on a host showed the arguments |
| S9 | in 21 moves under `--hosts`, the node that was left out had no process and no file of the job, and a move to it was refused |
| S10 | a private program left nothing in its host's cache, and a public one did |
| S13 | the stored copy of a later image did not hold that mark. A changed copy was not tried |

## At a00c126
Each run had seven cores of its own, nothing was left out, and none was repeated. In all: 16 runs, 387 faults, 3,523 processes, 2,331 moves seen. The last column names rows of the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 2000 small | 23 | 126 | 238 | 10 | 0 | 31% | nothing |
| 2000 small `--recover` | 23 | 137 | 261 | 1 | 25 | 42% | nothing |
| 2001 large | 17 | 105 | 45 | 18 | 0 | 51% | nothing |
| 2001 large `--recover` | 21 | 60 | 41 | 1 | 6 | 42% | R3 |
| 2002 brisk | 88 | 295 | 398 | 110 | 0 | 49% | nothing |
| 2002 brisk `--recover` | 87 | 196 | 482 | 25 | 65 | 51% | nothing |
| 2003 tight | 12 | 74 | 20 | 23 | 0 | 38% | P4, P13 |
| 2003 tight `--recover` | 12 | 45 | 25 | 3 | 8 | 32% | B17, P4, P6, P13 |
| 2004 mixed | 22 | 258 | 102 | 25 | 0 | 49% | nothing |
| 2004 mixed `--recover` | 20 | 179 | 122 | 2 | 12 | 55% | V1 |
| 2005 calm | 2 | 53 | 28 | 3 | 0 | 81% | nothing |
| 2005 calm `--recover` | 2 | 43 | 29 | 0 | 3 | 83% | nothing |
| 2006 crowd | 23 | 767 | 238 | 78 | 0 | 52% | nothing |
| 2006 crowd `--recover` | 21 | 744 | 242 | 1 | 29 | 49% | B17, A2, P4 |
| 2007 packed | 7 | 250 | 32 | 4 | 0 | 56% | R3 |
| 2007 packed `--recover` | 7 | 191 | 28 | 0 | 2 | 58% | nothing |

`commands`: 29 of 32 held. U5, U7 and M4 broke (7 to 9).

## Wider clients, at 8d70a82
The clients lack many requests behind the known bugs, so two further runs added them, and one fault: a firewall that resets a node's links to another.
The requests are segments attached where pages were just freed; private mappings of files that are rewritten, shortened and regrown, or written through a shared mapping; writes and reads of 8 to 31 MB under a timer;
breakpoints; CPU times in `/proc` and `SIGCHLD`; deadlines on a CPU clock; signals for a process with an idle thread, and for that thread's ID; input that follows a SIGTERM; sampling until an alarm; a limit after a large reservation; and `mbind`.
They were run once without roam. One check failed there, on the ticks in a `SIGCHLD`, and was loosened from 15 to 3 of 40. The two runs went side by side, on three and four cores, and are not counted in the list.

| seed | faults | processes | moves | lost | recovered | cores busy | broken |
|---|---|---|---|---|---|---|---|
| 2008 small | 22 | 123 | 358 | 8 | 0 | 88% | B6, R3, C4 |
| 2008 small `--recover` | 24 | 154 | 383 | 3 | 12 | 77% | B6, B11, R3, V1, V3, C4, C5 |

## Each breach at a00c126 and 8d70a82
The known bugs are told from the records, by their likeness to a case. Whether a case is still open is in [the index](bugs/README.md).

| | run | what the record shows | bug |
|---|---|---|---|
| 1 | 2003, with and without `--recover` | a guest was killed on its host in a `MAP_POPULATE`, once in each | `populate-kills` |
| 2 | 2006 `--recover` | two guests were given up while their live host's disk stalled for 9 s | `host-disk-stall` |
| 3 | 2001 `--recover` | `wait4` gave 1.67 of 1.79 s for a process that ended during a move | `exit-in-move-time` |
| 4 | 2007 | `wait4` gave 0.86 of 1.15 s for a process that ended at home, 2.3 s after it had come back | perhaps the same, but no move is on record then |
| 5 | 2004 `--recover` | a fork was not recovered, since home no longer had the memory that it shares with its family | **new:** `twin-snapshots`, which fails with the same reason. By reading, `BlobRegistry` keeps one weak pointer for each hash, so a later snapshot of the same bytes hides an earlier one |
| 6 | 2003 `--recover` | a replay on home itself was lost to home's pause of 8.3 s, and had to begin again | **new**, without a case |
| 7 | `commands` | a `sleep` outlived `roam kill` | `kill-misses-child` |
| 8 | `commands` | a command on record lost its arguments after the 1,036th | `lost-command` |
| 9 | `commands` | three settings ended the daemon at a reload | `reload-stops-node` |
| 10 | both wider runs | a `SIGCHLD` told of no CPU time, 6 times; a CPU deadline was late, 23 times; a signal for a second thread ran on the first, 51 times | `sigchld-cpu-time`, `cpu-deadline-late`, `aimed-from-outside` |
| 11 | wider, `--recover` | changed pages outlived another process's shortening of their file, twice; a thread wrote after SIGTERM, once | `partly-regrown-map`, `killed-but-writes` |
| 12 | wider, `--recover` | a process that maps a file privately, and changes it through a shared mapping, was still listed as recovering after 128 s. Each replay failed since the file had changed, and was begun again | **new**, without a case. The retries came with 8d70a82 |
| 13 | wider, `--recover` | two processes were not recovered, since a file that they map had changed | no bug: recovery.md lists this, and the judge did not know that the new clients do it |

[A stricter test](stricter-checks.md) found one more: `hung-identity-at-home`.

## The earlier check
It had 15 runs of seeds from 1000 to 1024, at 7722aae, e45068c, 53d31f9 and 5606b7a, while fixes were landing: 387 faults, 3,805 processes and 3,090 moves seen. Three had wider clients, and four of the 16 planned runs were left out for lack of time.
It saw `write-under-timer`, `main-thread-signal`, `killed-but-succeeds`, `loss-after-reset`, a body beside its replay, and `held-outruns-kill`, which was new. All of those have been mended.
It also saw `host-disk-stall`, `replay-cpu-clock`, probably `exit-in-move-time`, the same three breaches in `commands`, and once unequal shares: after 40 s, two users made 328 and 194 steps in 6 s.

## A part of the check, at 3582ddf
Five runs were made on four cores, so that each node had 0.6 of one. None was repeated, and the list of promises does not include them.

| seed | faults | processes | cores busy | broken |
|---|---|---|---|---|
| 3000 small | 27 | 134 | 67% | P11, 3 times. The first was a signal that was handled after 3.2 s |
| 3001 large | 22 | 100 | 71% | nothing |
| 3002 brisk `--recover` | 95 | 126 | 81% | P4, and with it A2, B17, P6 and P7, once |
| 3003 tight | 8 | 79 | 65% | nothing |
| 3004 mixed `--recover` | 15 | 125 | 82% | nothing |

In 3002 a replay was given to a link that had broken seconds before, and was lost with it. That is mended: [replay-on-dead-link](bugs/replay-on-dead-link.md).
The process would probably have ended all the same, since both copies of its image had been lost too.

In 3000 the three signals waited out a stall that was not of one node. Between 4.0 and 8.6 s all four jobs, of two homes, stood still for seconds, at home and away, and went on at the same instants, 6.55 and 8.55 s.
A daemon that was killed then took 1.3 s to be started again, against 0.08 s for the run's other three. Programs outside roam that start no process or thread ran on, and leases were renewed.
Separate keepers of separate homes share only the kernel and the disk, and other labs were running out of memory on the same kernel seconds later. So the likely cause is a lock of the kernel's that forks and new threads need.
That is an inference: the record does not show which lock, or who held it. At be4c130 all 422 signals that were judged were handled in time.

## With several tracing threads, the leased view and deferred calls
The habit `browses` is new. Only two runs of a round's 16 were made, on four cores while the tests had the rest, and **before the last fixes**. `commands` was not run. So this is no full check.

| seed | faults | processes | moves seen | cores busy | broken |
|---|---|---|---|---|---|
| 9100 mixed | 21 | 146 | 78 | 74% | nothing |
| 9101 calm `--recover` | 0 | 34 | 7 | 97% | nothing, but nothing was recovered either |

A narrowed run of `browses` alone, without faults and before calls were deferred, held F1 and F3 in 3,062 steps. No planted bug has yet shown that the habit can fail.
