# Every promise against the record, at faa18376

By two models that wrote none of the fixes; their scripts were not kept. Of 303 rows, 79 held, 7 broke and 217 were not checked. "Held" means that these runs showed no breach. It does not withdraw a known issue: the marked cases of known bugs were not rerun.

- 9 runs of 70 to 90 s with a load and checker of my own, 5 with --recover, on 4 to 6 nodes: clean reboots, suspends of hosts and home, drains, closed hours, reloads, stopped, restarted and killed daemons, stopped jobs, `roam set`, crashes, pauses and cuts. It does not look at bodies, so B1 rests on tests/outside.
- What it flagged, none of it a find: a wrong TMPDIR and a wrong expected sum (my harness); a Python Pool that hung after six workers were lost (Pool does not redo a dead worker's task); a third loss; `xz -T3` not recovered (racing threads, documented).
- 7 runs of tests/outside/run (seeds 7100-7103, 7105, 7107, 7108), 4 with --recover: nothing broken, with that judge's allowances. 8 rows of tests/outside/commands.
- All breaches come from aimed scripts.

| ID | verdict | by |
|---|---|---|
| B1 | held | tests/outside/run, 574 checks |
| B2 | held | own checker; tests/outside/run, 103002 checks |
| B3 | held | own checker; tests/outside/run, 115337 checks |
| B4 | held | own checker; tests/outside/run, 104924 checks |
| B5 | held | own checker; tests/outside/run, 23150 checks |
| B6 | held | own checker; tests/outside/run, 1467 checks |
| B7 | held | own checker; tests/outside/run, 14573 checks |
| B8 | held | own checker; tests/outside/run, 181242 checks |
| B9 | held | own checker; tests/outside/run, 198693 checks |
| B10 | held | own checker; tests/outside/run, 10 checks |
| B11 | held | own checker; tests/outside/run, 1057 checks |
| B12 | held | tests/outside/run, 80 checks |
| B13 | held | own checker; tests/outside/run, 59584 checks |
| B14 | held | own checker; tests/outside/run, 21 checks |
| B15 | not checked |  |
| B16 | not checked |  |
| B17 | held | tests/outside/run, 53 checks |
| B18 | not checked |  |
| B19 | held | own checker: files, name, clocks; no terminal |
| B20 | not checked |  |
| B21 | not checked |  |
| B22 | not checked |  |
| R1 | held | tests/outside/run, 52 checks |
| R2 | held | tests/outside/run, 34 checks |
| R3 | held | tests/outside/run, 1943 checks |
| R4 | held | own checker; tests/outside/run, 183 checks |
| R5 | held | own checker |
| R6 | not checked |  |
| R7 | not checked |  |
| R8 | not checked |  |
| R9 | not checked |  |
| R10 | not checked |  |
| R11 | not checked |  |
| A1 | held | own checker; tests/outside/run, 4642 checks |
| A2 | broke | shutdown-asks-unreachable. Held in the random runs |
| A3 | not checked |  |
| A4 | not checked |  |
| A5 | not checked |  |
| A6 | not checked |  |
| A7 | not checked |  |
| A8 | not checked |  |
| A9 | not checked |  |
| A10 | not checked |  |
| H1 | not checked |  |
| H2 | not checked |  |
| H3 | not checked |  |
| H4 | not checked |  |
| H5 | not checked |  |
| H6 | not checked |  |
| H7 | not checked |  |
| H8 | not checked |  |
| H9 | not checked |  |
| H10 | not checked |  |
| H11 | not checked |  |
| H12 | not checked |  |
| H13 | not checked |  |
| H14 | not checked |  |
| H15 | not checked |  |
| H16 | not checked |  |
| H17 | not checked |  |
| H18 | not checked |  |
| P1 | held | own checker; tests/outside/run, 1813 checks |
| P2 | held | own checker; tests/outside/run, 18903 checks |
| P3 | held | own checker; tests/outside/run, 853 checks |
| P4 | broke | growth-without-daemon, and the shutdown cases of P16. Held in the random runs |
| P5 | held | tests/outside/run, 14 checks |
| P6 | held | tests/outside/run, 18 checks |
| P7 | held | own checker; tests/outside/run, 93 checks |
| P8 | held | tests/outside/run, 22 checks |
| P9 | not checked |  |
| P10 | held | own checker; tests/outside/run, 9568 checks |
| P11 | held | tests/outside/run, 6 checks |
| P12 | held | tests/outside/run, 1076 checks |
| P13 | broke | growth-without-daemon. Held in the random runs |
| P14 | held | tests/outside/run, 207 checks |
| P15 | not checked |  |
| P16 | broke | shutdown-without-host-daemon, shutdown-of-growing-family, shutdown-beside-hung-server, shutdown-asks-unreachable, shutdown-takes-last-image. Held in the random runs |
| P17 | not checked |  |
| P18 | not checked |  |
| P19 | held | tests/outside/run, 1951 checks |
| P20 | held | tests/outside/run, 16 checks |
| P21 | not checked |  |
| P22 | held | own checker |
| P23 | not checked |  |
| P24 | not checked |  |
| P25 | not checked |  |
| P26 | not checked |  |
| V1 | broke | holders-without-daemon; also paused-guest-gets-no-image and shutdown-takes-last-image, unless a clean reboot counts as the loss of a holder. Held in the random runs |
| V2 | held | tests/outside/run, 152 checks |
| V3 | held | own checker; tests/outside/run, 89 checks |
| V4 | held | own checker; tests/outside/run, 89 checks |
| V5 | held | tests/outside/run, 38358 checks |
| V6 | not checked |  |
| V7 | not checked |  |
| V8 | held | tests/outside/run, 15 checks |
| V9 | not checked |  |
| V10 | held | tests/outside/run, 15 checks |
| V11 | held | tests/outside/commands |
| V12 | held | tests/outside/run, 6 checks |
| V13 | held | tests/outside/run, 3 checks |
| V14 | held | tests/outside/run, 47 checks |
| V15 | not checked |  |
| V16 | not checked |  |
| V17 | not checked |  |
| V18 | held | own checker |
| V19 | not checked |  |
| V20 | not checked |  |
| V21 | not checked |  |
| V22 | not checked |  |
| V23 | broke | paused-guest-gets-no-image |
| V24 | not checked |  |
| V25 | held | 1 probe: a replay that was sent away |
| V26 | held | replays began 7 s after one host fell silent |
| V27 | held | own runs, short outages only |
| V28 | not checked |  |
| V29 | not checked |  |
| V30 | not checked |  |
| V31 | held | 2 probes of three cuts with reloads |
| F1 | held | tests/outside/run, 2215 checks |
| F2 | not checked |  |
| F3 | held | tests/outside/run, 1039 checks |
| F4 | not checked |  |
| F5 | held | tests/outside/run, 725 checks |
| F6 | held | tests/outside/run, 721 checks |
| F7 | not checked |  |
| F8 | held | tests/outside/run, 797 checks |
| F9 | not checked |  |
| F10 | not checked |  |
| F11 | not checked |  |
| F12 | not checked |  |
| F13 | not checked |  |
| F14 | not checked |  |
| F15 | not checked |  |
| F16 | not checked |  |
| F17 | not checked |  |
| F18 | not checked |  |
| F19 | not checked |  |
| F20 | not checked |  |
| F21 | not checked |  |
| L1 | not checked |  |
| L2 | not checked |  |
| L3 | not checked |  |
| L4 | not checked |  |
| L5 | not checked |  |
| L6 | not checked |  |
| L7 | not checked |  |
| L8 | not checked |  |
| L9 | not checked |  |
| L10 | not checked |  |
| L11 | not checked |  |
| L12 | not checked |  |
| L13 | not checked |  |
| L14 | not checked |  |
| L15 | not checked |  |
| L16 | not checked |  |
| L17 | not checked |  |
| L18 | not checked |  |
| L19 | not checked |  |
| L20 | not checked |  |
| L21 | not checked |  |
| C1 | not checked |  |
| C2 | held | own checker; tests/outside/run, 4274 checks |
| C3 | held | tests/outside/run, 2468 checks |
| C4 | held | tests/outside/run, 281 checks |
| C5 | not checked |  |
| C6 | not checked |  |
| C7 | not checked |  |
| C8 | held | tests/outside/run, 370 checks |
| C9 | not checked |  |
| C10 | held | tests/outside/run, 66 checks |
| C11 | held | tests/outside/run, 471 checks |
| C12 | held | tests/outside/run, 8 checks |
| C13 | not checked |  |
| C14 | not checked |  |
| C15 | held | tests/outside/run, 1520 checks |
| C16 | not checked |  |
| C17 | not checked |  |
| C18 | not checked |  |
| C19 | not checked |  |
| C20 | not checked |  |
| C21 | not checked |  |
| C22 | not checked |  |
| C23 | not checked |  |
| U1 | not checked |  |
| U2 | not checked |  |
| U3 | not checked |  |
| U4 | not checked |  |
| U5 | held | tests/outside/commands |
| U6 | held | tests/outside/commands |
| U7 | held | own checker; tests/outside/commands |
| U8 | held | own checker |
| U9 | not checked |  |
| U10 | not checked |  |
| U11 | not checked |  |
| U12 | held | tests/outside/run, 66 checks |
| U13 | held | tests/outside/run, 44 checks |
| U14 | held | tests/outside/run, 87 checks |
| U15 | not checked |  |
| U16 | not checked |  |
| U17 | not checked |  |
| U18 | not checked |  |
| U19 | not checked |  |
| U20 | not checked |  |
| U21 | not checked |  |
| U22 | not checked |  |
| U23 | not checked |  |
| U24 | not checked |  |
| U25 | not checked |  |
| U26 | not checked |  |
| U27 | not checked |  |
| U28 | not checked |  |
| N1 | not checked |  |
| N2 | not checked |  |
| N3 | not checked |  |
| M1 | held | tests/outside/run, 3 checks; tests/outside/commands |
| M2 | not checked |  |
| M3 | held | tests/outside/commands |
| M4 | held | tests/outside/commands |
| M5 | not checked |  |
| M6 | not checked |  |
| M7 | held | guests left before each suspend; no logind |
| M8 | not checked |  |
| M9 | broke | shutdown-beside-hung-server: gives up after 20 s though home is in reach and has room; shutdown-without-host-daemon: does not wait at all |
| M10 | held | own runs, without systemd |
| M11 | not checked |  |
| M12 | not checked |  |
| M13 | not checked |  |
| M14 | not checked |  |
| M15 | not checked |  |
| M16 | not checked |  |
| M17 | not checked |  |
| M18 | not checked |  |
| M19 | held | suspends of up to 50 s only |
| M20 | not checked |  |
| S1 | not checked |  |
| S2 | not checked |  |
| S3 | not checked |  |
| S4 | not checked |  |
| S5 | not checked |  |
| S6 | not checked |  |
| S7 | not checked |  |
| S8 | not checked |  |
| S9 | not checked |  |
| S10 | not checked |  |
| S11 | not checked |  |
| S12 | not checked |  |
| S13 | not checked |  |
| S14 | not checked |  |
| S15 | not checked |  |
| S16 | not checked |  |
| S17 | not checked |  |
| S18 | not checked |  |
| S19 | not checked |  |
| S20 | not checked |  |
| S21 | not checked |  |
| S22 | not checked |  |
| S23 | not checked |  |
| S24 | not checked |  |
| S25 | not checked |  |
| S26 | not checked |  |
| S27 | not checked |  |
| S28 | not checked |  |
| S29 | not checked |  |
| S30 | not checked |  |
| E1 | not checked |  |
| E2 | not checked |  |
| E3 | held | tests/outside/commands |
| E4 | not checked |  |
| E5 | not checked |  |
| E6 | not checked |  |
| E7 | not checked |  |
| E8 | not checked |  |
| E9 | not checked |  |
| X1 | held | tests/outside/run, 370 checks |
| X2 | not checked |  |
| X3 | not checked |  |
| X4 | not checked |  |
| X5 | not checked |  |
| Z1 | not checked |  |
| Z2 | not checked |  |
| Z3 | not checked |  |
| Z4 | not checked |  |
| Z5 | not checked |  |
| K1 | not checked |  |
| K2 | not checked |  |
| K3 | not checked |  |
| K4 | not checked |  |
| Q1 | not checked |  |
| Q2 | not checked |  |
| Q3 | not checked |  |
| Q4 | not checked |  |
| Q5 | not checked |  |
| Q6 | not checked |  |
| Q7 | not checked |  |
| Q8 | not checked |  |
| T1 | not checked |  |
| T2 | not checked |  |
| T3 | not checked |  |
| T4 | not checked |  |
| T5 | not checked |  |
| T6 | not checked |  |
| T7 | not checked |  |
| T8 | not checked |  |

## Rows S1 to S30 and E1 to E9, on labs of the unchanged program
One run each, unless a find is named. "Held" speaks only for the check that is described.

| row | verdict | how it was checked; what was not |
|---|---|---|
| S1 | held | Random bytes by TCP and UDP got no byte back. 25 MB captured on home's link had no canary of the job's arguments, memory or output |
| S2 | held | A user made 1,500 silent connections each to the host's port and home's socket; another's job spread and ended in 0.9 s. No flood by rate |
| S3 | held | 24 captured datagrams of a crashed node, sent again as they were and with a bit changed: it stayed `down` |
| S4 | held, in part | A caller with mixed uids was refused; a program of mode 111 did not leave. Set-uid programs not tried |
| S5 | held | Another user's kill, move, why, why --job, trace and set were refused. No canary in nine listings, also after a loss and a restart. (`roam wait` works for anyone, and tells only what `roam jobs` does) |
| S6 | held | 150 followers: refused from 128 on; another user's run and wait worked meanwhile |
| S7 | not staged | Needs a changed host |
| S8 | held | At home and on a host: a file outside, an outsider's cwd, environ and maps, a signal to it, and /run were all refused. The network is a known issue |
| S9 | held | `roam move` and `--on` outside `--hosts` were refused. Under `--recover` with an image each second, the unlisted node had no runner in 15 looks |
| S10 | held | Programs in a private folder, of mode 705, confined, in a job's /tmp, and deleted: only the public one was in the cache afterwards |
| S11 | not staged | Needs a guest that takes over the stub. Seen only: guests have uids of their own |
| S12 | not staged | Needs a changed home. A crashed home left the daemon and another's guest alone |
| S13 | held, in part | Two held images of 37 MB had no canary. A changed image was not tried |
| S14 | BROKE | closed-folder-hides-link, link-awaits-top-link. Plain harmful links, and writing in or renaming a read-only folder, were refused |
| S15 | held | No user or command on the page; no answer from another node; users appear with `metrics_by_user` |
| S16 | held, in part | An unreadable program stayed; a process under `--on` that turned non-dumpable was at home and refused to move. Capabilities and other uids not tried |
| S17 | held, in part | kill, environ, maps, fd, renice and prlimit on the keeper were refused. Quotas and mailboxes not tried |
| S18 | held as worded; R4 BROKE | Word goes to the lost process's terminal, even if the job made that: loss-told-in-output. Control characters by reading only |
| S19 | BROKE | heir-reads-commands. Otherwise only the host and the first node got the command line; a user found no canary in roam's folders, and none was in the logs. Root's `ps axeww` on a host matched a canary once (the known lead about the environment, presumably) |
| S20 | held, in part | With another user's keeper stopped, `roam ps` took 3.0 s and named the job. Hung disk, log and names not tried |
| S21 | held, in part | A user could not bind 326, nor the metrics' port through five reloads. The challenge was not tried |
| S22 | held, in part | One job of one user got 4.6 s on a host, and four of another 4.9 s together. Keepers' CPU and the disk not tried |
| S23 | held | On a pty: Ctrl-Z, fg, Ctrl-C, window size, modes restored, title and query filtered; a killed relay gave 158 |
| S24 | held | A file in /tmp did not show outside; both harmless links were made. But `--read-only /var` covers the job's /var/tmp with the real one, read-only. Shared pipes not tried |
| S25 | held | Five bad variables and two bad flags were errors. The site's `confine` held for 251 jobs through 30 reloads and 20 restarts or kills. Doubtful: `ROAM_HOSTS=n1 roam run --hosts n2 roam run X` is not refused |
| S26 | held | Plain, confined and `--on home` were refused |
| S27 | held, with a find | It went home between 4,000 and 4,400 threads. Then too-many-threads-stall |
| S28 | held, in part | Beside a busy owner guests were idle-class in all 24 looks, and the owner got 11.4 s of 12. No lift was provoked; the 16 s are a known issue |
| S29 | held, in part | Nameless files are root's, mode 600. A damaged public copy was not run, with or without a reboot. Memory on the disk not tried |
| S30 | settings seen only | oom_score_adj is 1000 for guests and 900 for runners; a runner's data limit is 4 GB. No shortage staged |
| E1 | held, with a find | A third use of two and a late use were refused; 20 racers for 3 uses gave 3; 200 at once all joined. join-loses-answer |
| E2 | held | Links ended within about 2 s, also across protocols and for keepers left by a restart. A node that was off listed the revoked one as down while the first machine was off |
| E3 | held | A job ran on through renewals, a crash of the first machine, and its restore from a backup with an expired certificate |
| E4 | held, with a find | A second join said so and exited 0. revoked-joins-in-vain |
| E5 | held, in part | Damaged, used, expired and taken name each had its message, and the token outlived the taken name. A wrong machine (a member, or its metrics' port) gives "never gave out this token", not its own message. Another cluster's token not tried |
| E6 | held | Both logged it, and `roam doctor` on each named the other |
| E7 | held, on b1890f55 | With the first machine off and no `peers`, a rebooted node found a member. That lab ran the last release by mistake |
| E8 | held | With a lifetime of 24 s: renewed in time, and a process came home before expiry. The lab cannot set clocks |
| E9 | held | 158 both ways; `down`; the name was free at once; the refusals are as stated. Under `--recover` processes were replayed. After a reboot the first machine no longer lists the revoked node |

Upgrades from b1890f55, by SIGHUP and by a restart, lost no job or line, but see kill-after-upgrade. A drain outlived `undrain --resume` (and, on b1890f55, a reboot).
