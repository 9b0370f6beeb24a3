# The promises against records, at 1505b09d

Two models checked them, one in storms and by comparing some 160 scenes with native runs, and one as an operator. The verdicts are theirs, and so model-labelled.
"Held" means only that their runs showed no breach. "Broke" includes known bugs, 22 of whose marked cases were run and failed.
The storms were four of 40 to 50 s, with 3,200 processes and 11,000 moves, and six of `tests/outside`. They showed no breach.

| verdict | count | rows |
|---|---|---|
| broke | 32 | B1 (lost-body-runs-on), B6 (held-writes-after-signal), B7 (guest-looks-idle), B11 (move-undoes-requeue), B12 (waiting-thread-pins), B13 (filter-ignored-away), R3 (vfork-child-cpu-clock), H4 (rows), H10 (held-under-limit-dies), H11 (exclusive-in-move), H12 (traced-state-shown), H13 (ctrl-c-from-past-holder), P2 (timeout-doubled-by-move, protection-in-return), P4 (advice-across-shared, filter-kills-in-move), P10 (advice-in-return, dropped-arguments-return), P11 (second-signal-waits), P14 (filled-inside-call), P19 (signalfd-finds-ignored), V13 (rewound-in-wait), V22 (rewound-other-mode), F1 (told-before-event), F4 (cache-blocks-unmount), F5 (newest-library-unseen), F8 (unshared-table-reads-other-file), F13 (deleted-input-lingers), C1 (layout-ignored-away, mincore-into-shared), C4 (timer-misses-moves), C5 (library-changed-on-server), C6 (mapped-files-unlisted), C10 (early-pidfd-in-job), C20 (filter-kills-in-move), U1 (commands-1) |
| held | 112 | B2, B3, B4, B5, B8, B9, B10, B14, B15, B17, B19, B20, R1, R2, R4, R7, A1, A2, A3, A4, A6, A7, A9, A10, H3, H8, H15, P1, P3, P5, P6, P7, P8, P9, P12, P13, P16, P17, P18, P20, P21, P23, P26, V1, V2, V3, V4, V5, V6, V7, V8, V9, V10, V11, V12, V14, V15, V16, V17, V18, V26, V27, V30, V31, F2, F3, F6, F9, F11, L1, L3, L4, L9, C2, C3, C7, C8, C11, C12, C15, C18, C21, U3, U4, U5, U6, U7, U8, U9, U12, U13, U14, U16, U18, U20, U21, U22, U28, M1, M3, M4, M5, M6, E1, E2, E3, X1, X2, Z2, Q1, Q2, Q4 |
| not checked | 159 | B16, B18, B21, B22, R5, R6, R8, R9, R10, R11, A5, A8, H1, H2, H5, H6, H7, H9, H14, H16, H17, H18, P15, P22, P24, P25, V19, V20, V21, V23, V24, V25, V28, V29, F7, F10, F12, F14, F15, F16, F17, F18, F19, F20, F21, L2, L5, L6, L7, L8, L10, L11, L12, L13, L14, L15, L16, L17, L18, L19, L20, L21, C9, C13, C14, C16, C17, C19, C22, C23, U2, U10, U11, U15, U17, U19, U23, U24, U25, U26, U27, N1, N2, N3, M2, M7, M8, M9, M10, M11, M12, M13, M14, M15, M16, M17, M18, M19, M20, S1, S2, S3, S4, S5, S6, S7, S8, S9, S10, S11, S12, S13, S14, S15, S16, S17, S18, S19, S20, S21, S22, S23, S24, S25, S26, S27, S28, S29, S30, E4, E5, E6, E7, E8, E9, X3, X4, X5, Z1, Z3, Z4, Z5, K1, K2, K3, K4, Q3, Q5, Q6, Q7, Q8, T1, T2, T3, T4, T5, T6, T7, T8 |

## As an operator
| ID | verdict | what was staged |
|---|---|---|
| S1 | held | no byte for TCP or UDP strangers; 30 MB captured had no marker in clear (sec, sec2) |
| S2 | held in part | a job spread beside 900 silent connections; no packet flood (chars) |
| S3 | held | 40 datagrams replayed and altered; the node stayed down everywhere (sec2) |
| S4 | held in part | /etc/shadow and node.key refused to a guest; no_new_privs (sec) |
| S5 | held | another user's kill, move, why, trace, set, guests, drain refused; commands hidden (sec) |
| S6 | held in part | another user's job ran in 1 s beside 3,000 silent local connections; other quotas not tried |
| S7 | not checked | needs an altered host |
| S8 | held in part | outside reads, writes and kill refused from a host (sec) |
| S9 | held | move, --on, --shuffle, --recover and a shutdown kept to --hosts; the outsider had no runner or file (sec) |
| S10 | held | a private program's and input's bytes were in no cache or state (sec); case private-cache |
| S11 | not checked | |
| S12 | not checked | needs an altered home |
| S13 | held in part | an image at home was nameless, mode 600, with no marker in clear; no tampering, no other holder (sec2) |
| S14 | held in part | a link out and a write to --read-only refused (sec); case planted-link |
| S15 | held | no user or command by default; refused from afar (sec) |
| S16 | held in part | an unreadable program and a non-dumpable process were at home (sec) |
| S17 | held in part | signal, environ and mem refused (sec); case open-mailbox; quotas not tried |
| S18 | held in part | no control character on the terminal, in listings or the log (chars); other terminals not tried |
| S19 | held | no arguments on the host or on a non-host. Root's `ps e` on a host does show a guest's environment (old lead) |
| S20 | held in part | a stopped keeper cost another user 3 s, and was named (sec2); cases stalled-log, hung-identity |
| S21 | held | a user could bind neither 326 nor, through 6 reloads, 4000 or 7627 (doc); case knock-elsewhere |
| S22 | not checked | |
| S23 | held in part | cases confined-job-control, terminal-answer, confined-type-ahead only |
| S24 | held | own /tmp and /dev/shm, both harmless links (sec); case confined-input-pipe |
| S25 | held | unknown host, empty lists, missing folder: status 125 (sec) |
| S26 | held | sec |
| S27 | not checked | a guest had made only 3,500 threads after 60 s (4,300 take 1.2 s natively, 18 s under --on home) |
| S28 | held in part | case stuck-guest only |
| S29 | held in part | a program ran rightly on a host whose cache had been damaged (sec); case poisoned-cache |
| S30 | not checked | only seen: runners have oom_score_adj 900; an owner's 800 MB beside frozen guests killed nobody (susp) |
| E1 | **broke** | token-for-many-in-upgrade. Otherwise held: 5 of 20 racing joins, 300 of 300, expiry |
| E2 | held | links cut within 2 s, also by daemons and keepers of both releases; a node that was off learnt without n0; a restore (enrol, oldrev, doc) |
| E3 | **broke** | renewal-after-upgrade. Held through plain restarts and awaited upgrades, and with n0 off |
| E4 | held | enrol, oldrev |
| E5 | held in part | damaged, used, expired, foreign, taken name. Another member's address gives "never gave out", not "is not the one" |
| E6 | held | enrol |
| E7 | held in part | through members met, with n0 off (rost). If all nodes change `port` together they stay apart until `peers` is set; the doctor says so (port) |
| E8 | held | renewal, last call, expiry, re-enrolment, a backup older than a lifetime (exph, late, oldbak). Wrong clocks not checked |
| E9 | held | SIGPWR both ways, name free, n0 not revocable; frozen bodies of a revoked home go (enrol, revhome) |
