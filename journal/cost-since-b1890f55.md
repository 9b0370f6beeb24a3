# What the fixes since b1890f55 cost

`make bench BENCH="farm pool scripts imports table --runs 1 --processes 48"` ran three times for each commit, in turn, on 32 cores of an AMD EPYC that did nothing else. All six runs succeeded. Only the last part's efficiency was kept.

| | b1890f55 | ae892bca |
|---|---|---|
| all five, with their native runs | 160, 141 and 137 s | 150, 139 and 134 s |
| efficiency of `table` | 0.67, 0.66 and 0.60 | 0.64, 0.60 and 0.66 |

That shows no difference. ae892bca has the fixes of the notes, the cache, rewinding, confinement and membership, but not those of signals, mappings and shutdowns.

The same was done again for d395cafa, which has those too, and the larger turns of held processes. All six runs succeeded, and show no loss.

| | b1890f55 | d395cafa |
|---|---|---|
| all five, with their native runs | 165, 143 and 145 s | 159, 146 and 149 s |
| efficiency of `farm` | 0.81, 0.79 and 0.83 | 0.82, 0.79 and 0.83 |
| of `pool` | 0.74, 0.76 and 0.80 | 0.75, 0.77 and 0.77 |
| of `scripts` | 0.77, 0.74 and 0.81 | 0.79, 0.80 and 0.82 |
| of `imports` | 0.58, 0.63 and 0.65 | 0.65, 0.67 and 0.64 |
| of `table` | 0.66, 0.66 and 0.67 | 0.67, 0.68 and 0.70 |

And once more for e4049757, with all but a last small fix of signals. All six runs succeeded. `imports` and `table` may have lost a little: their best runs only equal the release's worst.

| | b1890f55 | e4049757 |
|---|---|---|
| all five, with their native runs | 156, 154 and 154 s | 158, 151 and 136 s |
| efficiency of `farm` | 0.74, 0.80 and 0.82 | 0.75, 0.83 and 0.81 |
| of `pool` | 0.77, 0.77 and 0.73 | 0.70, 0.77 and 0.75 |
| of `scripts` | 0.78, 0.76 and 0.90 | 0.82, 0.89 and 0.73 |
| of `imports` | 0.61, 0.60 and 0.71 | 0.55, 0.60 and 0.58 |
| of `table` | 0.66, 0.64 and 0.70 | 0.64, 0.63 and 0.63 |

Single calls have become slower. These are single runs on a busy machine:

| call | cost |
|---|---|
| an open for writing and its close at home, once the job has spread | 109 µs instead of 6.5 |
| making and removing a file there | six times as long |
| a guest's `mprotect` that takes writing away | six times as long |
| one that allows writing | 17 µs instead of 1.5. Threads that allocate took 1.6 to 2.3 s instead of 0.7, numpy with threads 3 to 5 s instead of 2, and Java a quarter longer |

The model that measured the last row advised undoing [that fix](bugs/regrown-unseen.md). It stays, since its bug gave wrong data.

Each bug's file has its other costs, most of them reasoned and not measured.
