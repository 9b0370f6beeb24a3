# Each promise against a record of requests, at b1890f55

By a model that wrote none of the fixes. Its own scripts were not kept.
303 rows: 20 broke, 94 held, 189 were not checked. "Held" covers only what the named run tries, often a part of the row.

## What ran (five cores of a shared machine)
- **storms**: `tests/outside/run`, seeds 47102 and 47104, with and without `--recover`: 87 faults, 1,673 processes, nothing broken. That is 4 of a round's 16 runs.
- **commands**: `tests/outside/commands`, which I cut off after 250 s, with 31 of its 41 checks reported. M1 failed as I interrupted it, and held when run again.
- **My own records** (`storm.py`, `judge.py`): 13 runs, 595 jobs, 17759 processes, 31765 moves, 6307 commands, 121 faults (crashes, pauses, cuts, outages, killed runners and daemons, reloads, drains, owners), 184 recoveries.
  - **work**: `ps`, `jobs`, `why`, `move`, `kill`, `wait`, `events` and `--follow`, held against the jobs' own logs; up to 200 processes wide.
  - **mem**: memory against a model, through maps, protections, advice, remaps, guards and forks.
  - **flow**: checked streams on pipes, sockets, terminals and files, under handlers and stops.
  - **apps**: SQLite, locked files, a spool, pools, pipelines and make. **kin**: 20 kinds of signal, wait and exec between relatives.
- **states**: 18 kinds of wait times 8 things done to the process during a fault, with and without `--recover`, under 10 kinds of fault (12 runs, 3,456 processes). Only vfork-parent-outlives-term showed.
- Some 70 small probes against a native run; and six known cases, all of which still fail.

## Failures that are not counted as finds, and leads
1. P17: after 40 s one user's two jobs had 198 and 182 steps, and the other's one 206. The last tester also saw it fail beside other checks and pass alone. Twice is suspect.
2. Five jobs on a home of 700 MB: 10 kills for memory there, a keeper among them. I take it for K30 or K31, without proof; the P13 and P14 rows below do not count it.
3. In that run a family's memory was refused as "changed at home" and as "a wrong copy". A guess: `MADV_FREE` pages were dropped from its snapshot. No memory was wrong, but a replay that needs it might fail.
4. Twelve jobs under `--shuffle` 0 to 150 had not ended 45 s after their runs. Those that I looked at still moved or made calls, so they may only be slow; two had timers of 3 ms (K126?).
5. Seen once each under `--shuffle 20`: a System V segment stayed attached after its users had been reaped; a `close` with `SO_LINGER` returned early; a requeued waiter on a shared futex missed its wake; a misaligned `O_DIRECT` write succeeded.
6. `roam events --lost` gives no command for a folder that is not UTF-8, and `cd '... (deleted)'` for a removed one.
7. One read-only SQLite reader failed in `persist` mode. I believe that is SQLite's own race, but did not show it natively. Early failures of kin were my own mistakes (ignored SIGINT, native races); it passed 58 of 58 once mended.

## Rows
| ID | verdict | broken by | held in |
|---|---|---|---|
| B1 | held |  | storms, 493 checks |
| B2 | BROKE | (known) stopped-write-doubled | storms, 141870 checks; flow |
| B3 | BROKE | (known) moved-read-drops-write | storms, 195322 checks; flow |
| B4 | held |  | storms, 143252 checks; work |
| B5 | held |  | storms, 26764 checks |
| B6 | BROKE | own-sigio-late, vfork-parent-outlives-term | storms, 2752 checks; kin |
| B7 | held |  | storms, 26180 checks |
| B8 | held |  | storms, 249575 checks |
| B9 | held |  | storms, 261989 checks |
| B10 | held |  | storms, 7 checks; work; states |
| B11 | BROKE | vfork-parent-outlives-term, kill-behind-stop, (known) pause-loses-call | storms, 1673 checks |
| B12 | held |  | storms, 29 checks |
| B13 | BROKE | low-water-cut-short, vectored-write-in-pieces, faulted-read-takes-bytes, own-sigio-late | storms, 82515 checks |
| B14 | held |  | storms, 4 checks |
| B15 | not checked |  |  |
| B16 | not checked |  |  |
| B17 | held |  | storms, 45 checks |
| B18 | not checked |  |  |
| B19 | not checked |  |  |
| B20 | not checked |  |  |
| B21 | not checked |  |  |
| B22 | not checked |  |  |
| R1 | held |  | storms, 20 checks; work |
| R2 | BROKE | vfork-parent-outlives-term | storms, 36 checks; kin |
| R3 | held |  | storms, 3019 checks; kin |
| R4 | BROKE | long-losses-forgotten | storms, 216 checks; work |
| R5 | held |  | work |
| R6 | not checked |  |  |
| R7 | held |  | mem |
| R8 | not checked |  |  |
| R9 | not checked |  |  |
| R10 | not checked |  |  |
| R11 | not checked |  |  |
| A1 | BROKE | vectored-write-in-pieces | storms, 5758 checks; apps |
| A2 | held |  | storms, 852 checks |
| A3 | not checked |  |  |
| A4 | held |  | commands |
| A5 | not checked |  |  |
| A6 | not checked |  |  |
| A7 | not checked |  |  |
| A8 | not checked |  |  |
| A9 | not checked |  |  |
| A10 | not checked |  |  |
| H1 | not checked |  |  |
| H2 | not checked |  |  |
| H3 | not checked |  |  |
| H4 | not checked |  |  |
| H5 | held |  | work |
| H6 | not checked |  |  |
| H7 | not checked |  |  |
| H8 | held |  | mem |
| H9 | not checked |  |  |
| H10 | not checked |  |  |
| H11 | held |  | flow |
| H12 | not checked |  |  |
| H13 | not checked |  |  |
| H14 | not checked |  |  |
| H15 | not checked |  |  |
| H16 | not checked |  |  |
| H17 | not checked |  |  |
| H18 | not checked |  |  |
| P1 | held |  | storms, 2590 checks; work |
| P2 | BROKE | low-water-cut-short, flagged-write-cut-short, faulted-read-takes-bytes | storms, 22154 checks |
| P3 | BROKE | kill-hits-later-child | storms, 1233 checks; kin |
| P4 | BROKE | kill-hits-later-child | storms, 1606 checks |
| P5 | not checked |  |  |
| P6 | not checked |  |  |
| P7 | held |  | storms, 32 checks |
| P8 | held |  | storms, 407 checks |
| P9 | held |  | commands |
| P10 | held |  | storms, 10969 checks; mem |
| P11 | held |  | storms, 106 checks |
| P12 | held |  | storms, 1103 checks |
| P13 | not checked |  |  |
| P14 | held |  | storms, 310 checks |
| P15 | not checked |  |  |
| P16 | held |  | storms, 5 checks; states |
| P17 | held |  | commands: 8 of 8 alone; failed 1 of 1 beside other checks (lead 1) |
| P18 | held |  | commands |
| P19 | BROKE | low-water-cut-short | storms, 1876 checks |
| P20 | held |  | storms, 39 checks; flow |
| P21 | not checked |  |  |
| P22 | held |  | apps |
| P23 | held |  | states |
| P24 | not checked |  |  |
| P25 | not checked |  |  |
| P26 | not checked |  |  |
| V1 | held |  | storms, 46 checks |
| V2 | held |  | storms, 67 checks; states |
| V3 | BROKE | (known) rewound-other-input | storms, 39 checks; states |
| V4 | held |  | storms, 39 checks |
| V5 | BROKE | (known) rewound-other-input | storms, 46995 checks |
| V6 | BROKE | (known) quit-in-outage | commands; states |
| V7 | held |  | commands |
| V8 | BROKE | (known) rewound-other-input | storms, 7 checks |
| V9 | not checked |  |  |
| V10 | held |  | storms, 15 checks; commands |
| V11 | held |  | commands |
| V12 | held |  | storms, 79 checks; commands; states |
| V13 | held |  | storms, 1 checks; commands |
| V14 | held |  | storms, 117 checks |
| V15 | held |  | commands |
| V16 | held |  | commands |
| V17 | not checked |  |  |
| V18 | not checked |  |  |
| V19 | not checked |  |  |
| V20 | not checked |  |  |
| V21 | not checked |  |  |
| V22 | not checked |  |  |
| V23 | not checked |  |  |
| V24 | not checked |  |  |
| V25 | not checked |  |  |
| V26 | not checked |  |  |
| V27 | held |  | states |
| V28 | not checked |  |  |
| V29 | not checked |  |  |
| V30 | not checked |  |  |
| V31 | not checked |  |  |
| F1 | held |  | storms, 2601 checks; apps |
| F2 | held |  | commands |
| F3 | held |  | storms, 926 checks |
| F4 | held |  | storms, 384 checks |
| F5 | held |  | storms, 404 checks |
| F6 | held |  | storms, 958 checks; commands |
| F7 | not checked |  |  |
| F8 | held |  | storms, 1021 checks |
| F9 | not checked |  |  |
| F10 | not checked |  |  |
| F11 | held |  | apps |
| F12 | not checked |  |  |
| F13 | not checked |  |  |
| F14 | not checked |  |  |
| F15 | not checked |  |  |
| F16 | held |  | apps |
| F17 | not checked |  |  |
| F18 | not checked |  |  |
| F19 | not checked |  |  |
| F20 | not checked |  |  |
| F21 | not checked |  |  |
| L1 | not checked |  |  |
| L2 | not checked |  |  |
| L3 | held |  | commands |
| L4 | not checked |  |  |
| L5 | not checked |  |  |
| L6 | not checked |  |  |
| L7 | not checked |  |  |
| L8 | not checked |  |  |
| L9 | not checked |  |  |
| L10 | not checked |  |  |
| L11 | not checked |  |  |
| L12 | not checked |  |  |
| L13 | not checked |  |  |
| L14 | not checked |  |  |
| L15 | not checked |  |  |
| L16 | not checked |  |  |
| L17 | not checked |  |  |
| L18 | not checked |  |  |
| L19 | not checked |  |  |
| L20 | not checked |  |  |
| L21 | not checked |  |  |
| C1 | BROKE | faulted-read-takes-bytes |  |
| C2 | held |  | storms, 2208 checks |
| C3 | held |  | storms, 3413 checks |
| C4 | held |  | storms, 368 checks |
| C5 | held |  | storms, 147 checks; apps |
| C6 | not checked |  |  |
| C7 | held |  | commands |
| C8 | held |  | storms, 296 checks |
| C9 | held |  | kin |
| C10 | held |  | storms, 165 checks |
| C11 | held |  | storms, 552 checks; mem |
| C12 | held |  | storms, 10 checks |
| C13 | not checked |  |  |
| C14 | not checked |  |  |
| C15 | held |  | storms, 2831 checks; apps |
| C16 | not checked |  |  |
| C17 | not checked |  |  |
| C18 | not checked |  |  |
| C19 | not checked |  |  |
| C20 | not checked |  |  |
| C21 | not checked |  |  |
| C22 | not checked |  |  |
| C23 | not checked |  |  |
| U1 | held |  | commands |
| U2 | held |  | commands |
| U3 | held |  | commands |
| U4 | not checked |  |  |
| U5 | BROKE | kill-behind-stop | work |
| U6 | held |  | commands; work |
| U7 | BROKE | long-losses-forgotten | commands; work |
| U8 | held |  | work |
| U9 | held |  | work |
| U10 | not checked |  |  |
| U11 | not checked |  |  |
| U12 | held |  | storms, 37 checks |
| U13 | held |  | storms, 26 checks; commands |
| U14 | held |  | storms, 25 checks; commands |
| U15 | not checked |  |  |
| U16 | not checked |  |  |
| U17 | not checked |  |  |
| U18 | BROKE | long-losses-forgotten, lost-fork-reruns-job, (known) lost-command-altered |  |
| U19 | not checked |  |  |
| U20 | held |  | by hand, once |
| U21 | not checked |  |  |
| U22 | held |  | by hand, once |
| U23 | not checked |  |  |
| U24 | held |  | by hand, once |
| U25 | held |  | apps |
| U26 | not checked |  |  |
| U27 | not checked |  |  |
| U28 | held |  | by hand, once |
| N1 | not checked |  |  |
| N2 | not checked |  |  |
| N3 | not checked |  |  |
| M1 | held |  | commands |
| M2 | not checked |  |  |
| M3 | held |  | commands |
| M4 | held |  | commands |
| M5 | held |  | commands |
| M6 | not checked |  |  |
| M7 | not checked |  |  |
| M8 | not checked |  |  |
| M9 | not checked |  |  |
| M10 | held |  | work |
| M11 | not checked |  |  |
| M12 | not checked |  |  |
| M13 | not checked |  |  |
| M14 | not checked |  |  |
| M15 | not checked |  |  |
| M16 | not checked |  |  |
| M17 | not checked |  |  |
| M18 | not checked |  |  |
| M19 | not checked |  |  |
| M20 | not checked |  |  |
| S1 | not checked |  |  |
| S2 | not checked |  |  |
| S3 | not checked |  |  |
| S4 | not checked |  |  |
| S5 | not checked |  |  |
| S6 | not checked |  |  |
| S7 | not checked |  |  |
| S8 | not checked |  |  |
| S9 | not checked |  |  |
| S10 | not checked |  |  |
| S11 | not checked |  |  |
| S12 | not checked |  |  |
| S13 | not checked |  |  |
| S14 | not checked |  |  |
| S15 | not checked |  |  |
| S16 | not checked |  |  |
| S17 | not checked |  |  |
| S18 | not checked |  |  |
| S19 | not checked |  |  |
| S20 | not checked |  |  |
| S21 | not checked |  |  |
| S22 | not checked |  |  |
| S23 | not checked |  |  |
| S24 | not checked |  |  |
| S25 | not checked |  |  |
| S26 | not checked |  |  |
| S27 | not checked |  |  |
| S28 | not checked |  |  |
| S29 | not checked |  |  |
| S30 | not checked |  |  |
| E1 | held |  | commands |
| E2 | held |  | commands |
| E3 | held |  | commands |
| E4 | not checked |  |  |
| E5 | not checked |  |  |
| E6 | not checked |  |  |
| E7 | not checked |  |  |
| E8 | not checked |  |  |
| E9 | not checked |  |  |
| X1 | held |  | storms, 296 checks |
| X2 | held |  | commands |
| X3 | not checked |  |  |
| X4 | not checked |  |  |
| X5 | not checked |  |  |
| Z1 | not checked |  |  |
| Z2 | not checked |  |  |
| Z3 | not checked |  |  |
| Z4 | not checked |  |  |
| Z5 | not checked |  |  |
| K1 | not checked |  |  |
| K2 | not checked |  |  |
| K3 | not checked |  |  |
| K4 | not checked |  |  |
| Q1 | held |  | work |
| Q2 | held |  | work |
| Q3 | held |  | work |
| Q4 | held |  | by hand, once |
| Q5 | not checked |  |  |
| Q6 | not checked |  |  |
| Q7 | not checked |  |  |
| Q8 | not checked |  |  |
| T1 | not checked |  |  |
| T2 | not checked |  |  |
| T3 | not checked |  |  |
| T4 | not checked |  |  |
| T5 | not checked |  |  |
| T6 | not checked |  |  |
| T7 | not checked |  |  |
| T8 | not checked |  |  |

## S1 to S30 and E1 to E9, on the build of 5859ddc2
"Held" means only for what is named, mostly in one run, as a user or an administrator in a lab.

| ID | verdict | what was tried |
|---|---|---|
| S1 | held in part | random bytes to the TCP port got no byte; the wire was not read |
| S2, S3, S6, S7 | not checked | |
| S4 | held in part | a guest cannot read shadow or node.key; NoNewPrivs is set |
| S5 | held | another user's kill, move, why, trace and set are refused, and commands hidden. His `roam wait` works; `roam jobs` shows that status too |
| S8 | held | paths outside, signals, writes and chmod through an outer input |
| S9 | held | --on and move are refused; with --recover the others' caches stay empty |
| S10 | held | a private program's bytes are in no cache |
| S11, S12, S13 | not checked | |
| S14 | BROKE | read-only-second-link. Held: harmful links, links in subfolders, writes, rm -rf above the folder. See the leads below |
| S15 | held | loopback by default; a host's page names no user or command |
| S16 | held in part | an unreadable program stays at home |
| S17 | held in part | the user cannot signal the keeper or read its environ |
| S18 | not checked | |
| S19 | held | the host's ps, a third node's jobs --cluster, the jobs' folder |
| S20 | not checked | |
| S21 | held in part | a user cannot bind the port |
| S22, S23 | not checked | |
| S24 | held in part | own /tmp; both harmless kinds of link |
| S25 | held | unknown host, missing folder, bad ROAM_HOSTS, nested --no-confine; but see S14 |
| S26 | held | |
| S27, S28, S30 | not checked | S28 is a known issue |
| S29 | held in part | a private copy has no name while in use |
| E1 | held | used and expired tokens; not --machines or a foreign one |
| E2 | held | a paused node; b1890f55 members; an old backup restored in a cut, with a forked charter |
| E3 | held | jobs through renewals, restarts, mixed versions, and a restore with an expired certificate |
| E4 | held | |
| E5 | held in part | damaged, used, expired, taken name (token still good) |
| E6 | held | |
| E7 | held | a node restarted with the first machine off |
| E8 | held | sleeping, stopped and --recover processes came home before expiry; a drain outlasted a late renewal. Clocks were not changed |
| E9 | held | SIGPWR both ways, name free, refusals. Nearby: revoked-still-missed |

Upgrade from b1890f55: identities, charters (with a node enrolled anew), a token, lifetimes, jobs' records and losses carried over.

Leads, each seen once:
- A folder of the site's `read_only` can be written through a hard link in the job's folder, and with `confine = ["."]` by starting in a subfolder of it. b1890f55 is the same. The docs promise these only for the flag.
- Root's confined job dies of SIGXFSZ under `ulimit -f 10`, presumably while /etc is copied. b1890f55 runs it.
- A first machine that is restored with an expired certificate logs "this node is out" 4 ms before it renews itself.
