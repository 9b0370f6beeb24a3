# The long checks under the stricter rules

`make test` leaves these out. This is every run of them since [the checker's rules were tightened](stricter-checks.md). Each had cores of its own on a machine whose other cores ran other labs.
None was shortened, except where the table says so.

## At f1a5a4b
| command | cores | size | result |
|---|---|---|---|
| storm 3 alone, before parents that are away were lifted | 6 | 285 faults, 3,189 moves seen | **failed**: one late loss, by 3.2 s |
| `make check-promises` | 6 | 1,192 faults, 16,635 moves seen, 20,467 processes | **failed**: `LossSeenInTime` broke 0, 0, 2 and 2 times in storms 1 to 4 ([starved-keeper](bugs/starved-keeper.md#what-remains)), and `NoFalseDeath` once in storm 3 ([move-before-verdict](bugs/move-before-verdict.md)). The balance run was clean |

Since that false death was mended, only storm 3 has been run again: once, at 00ad1f7 on six cores, with 285 faults and 3,436 moves seen. It broke no rule, and the slowest of 629 losses was seen after 9.5 s. The cause of the late losses is still there.

## At 6753109
| command | cores | size | result |
|---|---|---|---|
| `make test-faults` | 4 | 54 tests, 29 minutes | all passed |
| `make check-promises` | 6 | 1,193 faults, 13,942 moves seen, 18,807 processes | **failed**: `LossSeenInTime` broke 4, 1, 4 and 1 times in storms 1 to 4 ([starved-keeper](bugs/starved-keeper.md)). No other rule broke, and the balance run was clean |
| `make check-recovery` | 6 | 1,717 faults, 6,282 moves seen, 9,770 processes | passed. 1,077 of 1,113 losses were recovered; 33 were a third loss, two found no disk for their memory, and one had lost both copies of its image |
| `make check-saturation` | 4 | ten minutes of each kind, on four nodes | passed, and nothing was lost. The slowest signals took 22.7 and 9.7 s. In the crowding run the hosts were only 77 to 81% busy |
| `make check-large` | | | not run: it wants 50 GB |

Storm 3 was run three more times, to find the cause of its failure:

| program | cores | late losses |
|---|---|---|
| dc0dbba | 6 | 1 |
| 6753109, with nine times the weight for keepers | 6 | 12 |
| 6753109 | 8 | 1 |

The last of these has another cause. From 174.8 to 178.7 s the keepers of all three homes that were running stood still, with nothing runnable there, and they went on together. So a child was declared lost 4 s late.
Separate homes share only the machine's kernel and disk, so a stall of one of those is the likely cause. That is an inference: the record does not show what the keepers waited for.

## At fb53afe
`make demo` passed in a fresh clone, on eight cores, in under three minutes with the build. All 24 results were equal, and the speed-up was 6.1. The machine already had Rust and the Debian packages.

`make check-random SECONDS=240` ran on eight cores; an hour is asked for, and the default is ten minutes. **One of the ten comparisons failed**, and the other nine found no difference in 5,070 sequences.
The failure was of `random_threads` under `--shuffle 10`, in its second batch of 15 sequences, after the line that names sequence 1799163268062171:

| run | worker 1, step 6, after the handlers of signal 35 with the values 94, 10 and 68 |
|---|---|
| native | a fourth handler, with the value 0 |
| under roam | no fourth handler, and `read = 128 value 0` instead |

In that step (`queue_signals` in `random_signals.h`) a thread queues four signals for itself, unblocks them, blocks them again, and reads what is left from a `signalfd`. Linux runs all four handlers before the unblocking returns.
Under roam the fourth was still pending when the thread blocked it again, so it was neither lost nor doubled, but late. The step has no race of its own, so the fault is roam's. It has since been [explained and fixed](bugs/late-unblocked-signal.md).
That sequence and the next were run again 53 times at fb53afe and 52 times at 6753109, without a difference.
`FIRST_SEED=1799163268062163 SEQUENCES=15 make test ONLY=of_threads_leave_the_native_transcript_when_moved_by_the_clock` repeats the batch.

## Random programs at a224000 and e44a10f
The ten comparisons of `make check-random` ran for 15 minutes at a224000 and for 15½ at e44a10f. Both runs had five cores, which for much of the time also ran builds or other labs.
**There was no difference from a native run in 17,337 sequences.** Each comparison's seeds count up from the one given.

| program | options | first seed at a224000 | sequences | first seed at e44a10f | sequences |
|---|---|---|---|---|---|
| `random_calls` | | 1799170835223121 | 4,600 | 1799173525439240 | 4,600 |
| `random_calls` | `--on n1` | 1799170835223510 | 1,000 | 1799173525436066 | 1,000 |
| `random_calls` | `--shuffle 0` | 1799170835228811 | 72 | 1799173525437486 | 84 |
| `random_threads` | | 1799170835222315 | 1,200 | 1799173525434345 | 1,200 |
| `random_threads` | `--on n1` | 1799170835220650 | 450 | 1799173525435146 | 480 |
| `random_threads` | `--shuffle 10` | 1799170835221157 | 210 | 1799173525445025 | 210 |
| `random_threads` | `--shuffle 0` | 1799170835221534 | 21 | 1799173525442654 | 24 |
| `random_events` | | 1799170835222531 | 640 | 1799173525438246 | 640 |
| `random_events` | `--on n1` | 1799170835222682 | 345 | 1799173525435045 | 375 |
| `random_events` | `--shuffle 0` | 1799170835229258 | 87 | 1799173525437099 | 99 |

## With several tracing threads, starts on hosts and rejoining
These are single runs of the parts of each check, with its own options and new seeds, on six cores unless the table says otherwise. No check was run with all four of its seeds.
"First step" is ca835ef6 with the first change of [that cure](cause-turns-before-a-parent.md), and "both steps" is 40d44807 with the two.

| part of | program | run | size | result |
|---|---|---|---|---|
| `check-promises` | ca835ef6 | storm 41 | 286 faults, 4,074 moves seen | **failed**: `LossSeenInTime` twice, by 8.3 and 2.8 s |
| | first step | storm 41 | 286 faults, 3,683 moves | **failed**: the same twice, by 1.6 and 3.3 s |
| | both steps | storm 41 | 286 faults, 3,888 moves | passed; the slowest of 625 losses was seen after 8.8 s |
| | both steps | storm 42 | 285 faults, 3,320 moves | passed; 7.8 s, of 746 |
| | ca835ef6, first step | storms 43 and 45, cut to 45 and 60 s for a profile | 63 and 80 faults | passed; 9.9 and 8.9 s |
| `check-recovery` | ca835ef6 | storm 44 | 420 faults, 1,674 moves | passed; 238 recovered, three were a third loss, one had lost both copies of its image |
| | both steps | storm 43 | 429 faults, 1,766 moves | passed; 250 recovered, two had lost both copies |
| `check-large` | first step | storm 54, on eight cores | 438 faults, 160 large moves | passed; 7.5 s, of 232 |
| `test-faults` | first step | `matrix::further` | 41 tests, 14 minutes | all passed |
| | both steps, on fd9ab287 | the other tests, with `RestlessTracers` | 29 tests, 5 minutes | all passed |

Not run: the two balance runs, a large storm with hosts that are short of memory, and `matrix::further` with `RestlessTracers`.

## Since 1505b09d
| command | near | result |
|---|---|---|
| `make check-package` | aa6c17d2 | passed, in 826 s |
| `make check-stress` | 50ee75f2 | all 125 passed |
| `make check-random` | 50ee75f2 | **one of 12 failed**, by [an open bug](bugs/ignored-twin-dropped.md) that b1890f55 has too |
| the simulated storm, 240 seeds | 50ee75f2 | **23 failed** (K128) |

## Marked cases for what is left
`tests/cases/only-handlers-run` shows a guest that runs nothing but handlers on a flooded link.
