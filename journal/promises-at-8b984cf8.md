# Every promise against the record, at 8b984cf8

By a model that wrote none of the fixes; its scripts were not kept. Of 303 rows, 102 held, 4 broke and 197 were not checked. [The last check](promises-at-faa18376.md) had not reached 37 of those that have a verdict.
"Held" means that these runs showed no breach. It does not withdraw a known issue: the marked cases of known bugs were not rerun.

- 3 runs of 20 to 35 s with a load and checker of my own: 12 launchers with 17 habits beside 40 sleepers, on a home with four tracing threads. They made 10,000 moves. Two had faults, each just after moves were ordered, and one of those had `--recover`.
  They met a crash, a pause, a cut, outages, and killed runners and daemons; 25 processes were lost and 16 recovered. It does not look at bodies, and counts B10's 10 s from a fault's end, so B1 and B10 rest on tests/outside and the probes.
  In 3 earlier runs a mistake of mine kept nearly all at home.
- 4 runs of tests/outside/run (seeds 8206, 8209, 8214, 8222), 2 with `--recover` and 1 with a home of three cores: nothing broken, with that judge's allowances. 13 rows of tests/outside/commands.
- Programs of the Linux Test Project and its Open POSIX Test Suite that need no root and pass natively: 678 under `--on`, 210 under `--shuffle`, and 617 under `--recover` with four attempts a second to kill runners (730 recoveries).
  One showed shared-store-keeps-time. Under the kills 194 ended by SIGPWR; of the reasons that I read, all but one were a third loss.
- Not explained: the threaded `pthread_cancel/1-2` once differed in its replay, at `rt_sigaction`. `mlock03` once took over 10 s in a `popen` while runners were killed; 560 jobs of `popen` under such kills did not hang.
  `personality01` once took over 10 s under `--shuffle`, and then passed twice. Thirteen programs, most of them with very many calls, ran out of their 15 s under `--on`; the three that were run again passed.
- No torn value in 25,000 loads and stores of 16 bytes in shared memory. Home makes those by `process_vm_readv` and its twin, which need not be atomic on another CPU.

| ID | verdict | by |
|---|---|---|
| B1 | held | tests/outside/run, 743 checks |
| B2 | held | own checker; tests/outside/run, 103212 checks |
| B3 | held | own checker; tests/outside/run, 256310 checks |
| B4 | held | own checker; tests/outside/run, 104364 checks |
| B5 | held | own checker; tests/outside/run, 17279 checks |
| B6 | held | own checker; tests/outside/run, 2306 checks |
| B7 | held | tests/outside/run, 31283 checks |
| B8 | held | tests/outside/run, 187243 checks |
| B9 | held | own checker; tests/outside/run, 195953 checks |
| B10 | held | own checker; tests/outside/run, 3 checks |
| B11 | held | own checker; tests/outside/run, 1698 checks |
| B12 | held | tests/outside/run, 117 checks |
| B13 | broke | shared-store-keeps-time. Held in the random runs |
| B14 | held | tests/outside/run, 10 checks |
| B15 | not checked |  |
| B16 | not checked |  |
| B17 | held | tests/outside/run, 24 checks |
| B18 | not checked |  |
| B19 | not checked |  |
| B20 | not checked |  |
| B21 | not checked |  |
| B22 | not checked |  |
| R1 | held | tests/outside/run, 21 checks |
| R2 | held | own checker; tests/outside/run, 35 checks |
| R3 | held | own checker; tests/outside/run, 2810 checks |
| R4 | held | own checker; tests/outside/run, 146 checks |
| R5 | held | own checker |
| R6 | not checked |  |
| R7 | held | own checker |
| R8 | not checked |  |
| R9 | not checked |  |
| R10 | not checked |  |
| R11 | not checked |  |
| A1 | held | tests/outside/run, 2583 checks |
| A2 | held | tests/outside/run, 1003 checks |
| A3 | held | tests/outside/commands |
| A4 | not checked |  |
| A5 | not checked |  |
| A6 | held | a probe: a deputy of 300 MB kept 40 kB |
| A7 | held | a probe: the longest gap in a move of 2.7 s was 0.07 s |
| A8 | not checked |  |
| A9 | held | a probe: still 5.9 s into one-way cuts; no full link or reset |
| A10 | held | a probe: gone within 2 s |
| H1 | not checked |  |
| H2 | not checked |  |
| H3 | held | a probe: all six flags |
| H4 | broke | unawaited-outage-waits |
| H5 | held | own checker: three further tracing threads; no timers |
| H6 | not checked |  |
| H7 | not checked |  |
| H8 | held | own checker |
| H9 | not checked |  |
| H10 | not checked |  |
| H11 | held | own checker: `recv` only |
| H12 | held | own checker |
| H13 | not checked |  |
| H14 | not checked |  |
| H15 | held | own checker: after moves only |
| H16 | not checked |  |
| H17 | not checked |  |
| H18 | not checked |  |
| P1 | held | own checker; tests/outside/run, 3022 checks |
| P2 | held | own checker; tests/outside/run, 14141 checks |
| P3 | held | own checker; tests/outside/run, 1402 checks |
| P4 | held | own checker; tests/outside/run, 1943 checks |
| P5 | held | tests/outside/run, 40 checks |
| P6 | not checked |  |
| P7 | held | own checker; tests/outside/run, 106 checks |
| P8 | not checked |  |
| P9 | held | tests/outside/commands |
| P10 | held | tests/outside/run, 6856 checks |
| P11 | held | tests/outside/run, 25 checks |
| P12 | held | own checker; tests/outside/run, 900 checks |
| P13 | not checked |  |
| P14 | held | tests/outside/run, 857 checks |
| P15 | not checked |  |
| P16 | held | tests/outside/run, 4 checks |
| P17 | not checked |  |
| P18 | held | tests/outside/commands |
| P19 | held | tests/outside/run, 1567 checks |
| P20 | held | own checker; tests/outside/run, 15 checks |
| P21 | held | a probe: after one-way cuts |
| P22 | not checked |  |
| P23 | held | a probe: a killed runner, and cuts in each direction |
| P24 | not checked |  |
| P25 | not checked |  |
| P26 | held | a probe: its counter stood |
| V1 | held | tests/outside/run, 136 checks |
| V2 | held | tests/outside/run, 291 checks |
| V3 | held | own checker; tests/outside/run, 115 checks |
| V4 | held | own checker; tests/outside/run, 115 checks |
| V5 | held | tests/outside/run, 49249 checks |
| V6 | held | a probe: SIGSTOP, SIGTERM, SIGKILL and a handler |
| V7 | held | a probe: 2.7 s with `image_seconds = 3`; no holder lost |
| V8 | held | tests/outside/run, 15 checks |
| V9 | held | tests/outside/commands |
| V10 | held | tests/outside/run, 83 checks |
| V11 | held | tests/outside/commands |
| V12 | held | tests/outside/run, 73 checks |
| V13 | held | tests/outside/commands |
| V14 | held | tests/outside/run, 124 checks |
| V15 | held | a probe: 15.6 s with `outage_seconds = 8` |
| V16 | held | a probe: three of five hosts, for 40 s |
| V17 | held | a probe: both ways |
| V18 | not checked |  |
| V19 | not checked |  |
| V20 | not checked |  |
| V21 | not checked |  |
| V22 | not checked |  |
| V23 | not checked |  |
| V24 | not checked |  |
| V25 | not checked |  |
| V26 | held | a probe: 7.0 s for one silent host |
| V27 | not checked |  |
| V28 | not checked |  |
| V29 | not checked |  |
| V30 | held | a probe: through three replays |
| V31 | not checked |  |
| F1 | held | own checker; tests/outside/run, 2322 checks |
| F2 | held | tests/outside/commands |
| F3 | held | tests/outside/run, 925 checks |
| F4 | held | tests/outside/run, 358 checks |
| F5 | held | tests/outside/run, 861 checks |
| F6 | held | tests/outside/run, 486 checks |
| F7 | not checked |  |
| F8 | held | tests/outside/run, 584 checks |
| F9 | not checked |  |
| F10 | not checked |  |
| F11 | held | own checker |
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
| C1 | broke | shared-store-keeps-time: `stat` gives the old times |
| C2 | broke | shared-store-keeps-time. The contents were exact in all runs |
| C3 | held | own checker; tests/outside/run, 2075 checks |
| C4 | held | tests/outside/run, 225 checks |
| C5 | held | tests/outside/run, 67 checks |
| C6 | held | own checker: CPU time in `stat` only |
| C7 | held | tests/outside/commands |
| C8 | held | tests/outside/run, 363 checks |
| C9 | held | own checker |
| C10 | held | tests/outside/run, 44 checks |
| C11 | held | tests/outside/run, 153 checks |
| C12 | held | tests/outside/run, 9 checks |
| C13 | not checked |  |
| C14 | not checked |  |
| C15 | held | tests/outside/run, 2314 checks |
| C16 | not checked |  |
| C17 | not checked |  |
| C18 | held | a probe: PID and title only |
| C19 | not checked |  |
| C20 | not checked |  |
| C21 | held | own checker: `process_vm_readv` and its twin only |
| C22 | not checked |  |
| C23 | not checked |  |
| U1 | held | tests/outside/commands |
| U2 | not checked |  |
| U3 | not checked |  |
| U4 | not checked |  |
| U5 | held | tests/outside/commands |
| U6 | held | tests/outside/commands |
| U7 | held | tests/outside/commands |
| U8 | held | tests/outside/commands |
| U9 | held | a probe: one guest |
| U10 | not checked |  |
| U11 | not checked |  |
| U12 | held | tests/outside/run, 36 checks |
| U13 | held | tests/outside/run, 31 checks |
| U14 | held | tests/outside/run, 44 checks |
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
| M1 | held | tests/outside/run, 3 checks |
| M2 | not checked |  |
| M3 | not checked |  |
| M4 | not checked |  |
| M5 | not checked |  |
| M6 | not checked |  |
| M7 | not checked |  |
| M8 | not checked |  |
| M9 | not checked |  |
| M10 | not checked |  |
| M11 | not checked |  |
| M12 | not checked |  |
| M13 | not checked |  |
| M14 | not checked |  |
| M15 | not checked |  |
| M16 | not checked |  |
| M17 | not checked |  |
| M18 | not checked |  |
| M19 | not checked |  |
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
| E3 | not checked |  |
| E4 | not checked |  |
| E5 | not checked |  |
| E6 | not checked |  |
| E7 | not checked |  |
| E8 | not checked |  |
| E9 | not checked |  |
| X1 | held | tests/outside/run, 363 checks |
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
