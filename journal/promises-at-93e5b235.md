# The promises against records, at 93e5b235
A model checked them, so the verdicts are model-labelled. "Held" means only that these runs showed no breach. "Broke" includes known bugs: 28 of their cases were run, and 27 failed
(`told-before-link-event`, of F1, did not). The other known bugs' cases were not run, so a row that held here may still have one. In the storms themselves, no row broke.

Runs: 11 storms of `tests/outside` (all nine weathers; 5 with `--recover`), its 41 `commands` (U4 lacked `mpi.h`), 6 storms of pairs that wait at named pipes, message queues and sockets
(350 pairs, 43,000 logged transfers, 2,600 moves), 3 storms of real programs (44 jobs), and signals in the middle of moves.

| verdict | count | rows |
|---|---|---|
| broke | 26 | B1 (lost-body-runs-on); B6 (**new: killed-in-return-takes-input**, held-writes-after-signal); B7 (guest-looks-idle); B11 (move-undoes-requeue); B12 (waiting-thread-pins); B13 (**new: killed-in-return-takes-input**, position-not-shared); R3 (silent-host-time); A1 (recalled-at-queue); H10 (held-under-limit-dies); H12 (traced-state-shown); H13 (ctrl-c-from-past-holder); P2 (timeout-doubled-by-move, late-signal-cuts-sleep); P4 (large-private-map-kills); P11 (second-signal-waits); P19 (signalfd-finds-ignored); V13 (rewound-in-wait); V22 (rewound-miss-unowed); F4 (cache-blocks-unmount); F5 (newest-library-unseen); F13 (deleted-input-lingers); C4 (timer-misses-moves); C5 (library-changed-on-server); C6 (mapped-files-unlisted); C10 (early-pidfd-in-job); U12 (the outside check U13: `why --job` says "round-trips", not "cluster"; the lab may be at fault, and 1505b09d does it too); M1 (born-on-drained-host) |
| held | 82 | B2, B3, B4, B5, B8, B9, B10, B14, B17, B19, R1, R2, R4, R7, A2, A3, A4, P1, P3, P5, P6, P7, P8, P9, P10, P12, P13, P14, P16, P17, P18, P20, V1, V2, V3, V4, V5, V6, V7, V8, V9, V10, V11, V12, V14, V15, V16, F1, F2, F3, F6, F8, L1, L3, L4, C2, C3, C7, C8, C11, C12, C13, C15, U1, U2, U3, U5, U6, U7, U8, U9, U13, U14, M3, M4, M5, M6, E1, E2, E3, X1, X2 |
| not checked | 195 | B15, B16, B18, B20, B21, B22, R5, R6, R8, R9, R10, R11, A5, A6, A7, A8, A9, A10, H1, H2, H3, H4, H5, H6, H7, H8, H9, H11, H14, H15, H16, H17, H18, P15, P21, P22, P23, P24, P25, P26, V17, V18, V19, V20, V21, V23, V24, V25, V26, V27, V28, V29, V30, V31, F7, F9, F10, F11, F12, F14, F15, F16, F17, F18, F19, F20, F21, L2, L5, L6, L7, L8, L9, L10, L11, L12, L13, L14, L15, L16, L17, L18, L19, L20, L21, C1, C9, C14, C16, C17, C18, C19, C20, C21, C22, C23, U4, U10, U11, U15, U16, U17, U18, U19, U20, U21, U22, U23, U24, U25, U26, U27, U28, N1, N2, N3, M2, M7, M8, M9, M10, M11, M12, M13, M14, M15, M16, M17, M18, M19, M20, S1, S2, S3, S4, S5, S6, S7, S8, S9, S10, S11, S12, S13, S14, S15, S16, S17, S18, S19, S20, S21, S22, S23, S24, S25, S26, S27, S28, S29, S30, E4, E5, E6, E7, E8, E9, X3, X4, X5, Z1, Z2, Z3, Z4, Z5, K1, K2, K3, K4, Q1, Q2, Q3, Q4, Q5, Q6, Q7, Q8, T1, T2, T3, T4, T5, T6, T7, T8 |
