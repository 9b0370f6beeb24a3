# Earlier runs of the checker

## Figures from the lab
These are from before the rules were tightened. [The latest runs](long-checks.md) broke promise 4.

Each run had cores of its own: seven, or three for the smallest. The large storms kept them 70 to 85% busy, and the storm of small clients 93%. In the large storms
the clients rest between steps, so promise 5 is tried by the balance runs. Some runs had a round trip of 1 ms, and some had hosts of only 1,000 or 1,500 MB.

| runs | commit | faults (aimed at a move) | moves seen (of 100 MB or more) | worst time to `wait` | longest wait beside an idle core | broken |
|---|---|---|---|---|---|---|
| large storms 101 to 106, before placement was replaced | 7709474 to 065ad01 | 1,606 (754) | 2,367 (867) | 8.1 s | 6 s | **promise 4**: in 104, 30 guests were killed for memory on small hosts |
| large storms 104, 108 and 110 to 112 | 7cc46da to f1f0c63 | 1,430 (672) | 1,914 (620) | 7.9 s | 6 s | |
| large storms 104, 114 and 116 | 632b016 to 2712a73 | 847 (411) | 1,259 (459) | 7.5 s | 5 s | |
| large storm 120, on 8 nodes | 3023cf4 | 101 (49) | 164 (54) | 7.0 s | 0 s | |
| large storm 104, on 6 one-core nodes with hosts of 1,000 MB | b63f5d1 | 70 (33) | 156 (36) | 6.9 s | 0 s | |
| large balance 1, 2 and 5 | bcaafbe to f9505aa | 61 (15) | 44 (44) | 7.0 s | 14 s | |
| large balance 4, on small hosts | 9f0b87d | 22 (5) | 17 (17) | 7.0 s | 47 s | **promise 5**: inherited memory was counted twice. Mended in cc74215 and 5e93835 |
| the same again | f1f0c63 | 22 (6) | 23 (23) | 7.0 s | 28 s | |
| the same again | 3023cf4 | 23 (6) | 32 (32) | 6.9 s | 24 s | |
| storm 2, of small clients | bcaafbe | 285 (0) | 7,349 (0) | 9.3 s | 11 s | |
| storm 202, after the keeper was rebuilt | c687129 | 267 (0) | 4,461 (0) | 7.6 s | 7 s | |
| large storm 203, on 9 nodes | c687129 | 124 (56) | 176 (49) | 7.0 s | 10 s | |
| storm 205 | 77d2797 | 279 (0) | 5,300 (0) | 8.7 s | | |
| balance 1 and 2 | 9f0b87d to 2712a73 | 67 (0) | 221 (0) | 7.0 s | 10 s | |
| night, on 60 nodes | 9f0b87d | 3 (0) | 762 (0) | 7.6 s | 21 s | |

Saturation (bcaafbe) and crowding (af0377c) each ran for ten minutes on three nodes, and broke nothing. In the crowding run the hosts' cores were only 81 and 86% busy. That run lacked the guests
with ten signals a second. With them (d151cf0) it broke nothing either; the hosts were 79 and 83% busy, and the slowest signal took 11.5 s.

After later changes to placement, both ran for ten minutes on eight nodes and broke nothing; the slowest signal took 17 s. The night on 60 nodes broke promise 5 in two of three runs
before `c2f99b8`'s changes to measuring guests, and in neither of two after them. On 150 nodes with 8 faults (`c687129`) it broke nothing, and work waited for 12 s at most. On 300 nodes a run was cut off after five minutes, without a verdict.

The separate machines below have not been tried since placement was replaced. Before that, a night on 300 nodes of an overloaded machine
[broke promises 4 and 5](earlier-benchmarks.md#the-night), for a cause that is not known.

## Figures with `--recover`
Storms 301 to 308 had 30 nodes on six cores, which they kept 83 to 89% busy. Large storms 311 and 312 had 9 nodes on four, 62% busy. Seven of the ten had `image_seconds` of 1 to 5, and 305 had jobs that write
what `rdrand` gave them. No promise was broken in 3,455 faults. One rule gave [a false alarm](checker.md#recovery) in 303 and in 305, and was corrected. The counts of losses are roam's own.

| storms | faults (on a node with a replay) | moves seen | recovered | the replay differed | `rdrand` | third loss | home's disk was full | both copies of the image lost |
|---|---|---|---|---|---|---|---|---|
| 301 to 303, before ff6a33f | 1,026 (173) | 6,290 | 748 | 32 | | 10 | 1 | 0 |
| 304, 305 and 311, before 2f69f72 | 993 (183) | 5,118 | 687 | 8 | 82 | 20 | 13 | 1 |
| 306 to 308 and 312, with both | 1,436 (263) | 7,955 | 1,028 (94%) | 0 | | 30 | 30 | 6 |

In the last row the worst time from a host's death to `wait` was 9.9 s, and the longest that a process was listed as recovering was 38 s, on nodes with a quarter of a core.

## Figures from separate machines
Eight virtual machines with two cores and one slot each, Linux 6.18; three were homes. The round trip was 0.6 to 0.8 ms at
best, and 1.3 to 1.4 ms at the median under load. The network ran through tunnels that use the machines' own cores, and
their speeds may differ twofold. Placement was automatic; the storms also had shuffled and pinned jobs and `roam move`.
Wall clocks began up to five days apart, and were stepped both ways by 2 s to 30 h. Each run is 150 to 220 s.

| separate machines | storm, seed 1 | storm, seed 2 | hosts boot with clocks set back |
|---|---|---|---|
| commit | a173c4d | fb0e70e | a173c4d |
| power cuts (of a home) | 8 (2) | 7 (2) | 4 (0) |
| partitions (one way) | 4 (1) | 5 (3) | 0 |
| spells of 30 s with 2 to 10% of a node's packets lost | 4 | 4 | 0 |
| steps of a wall clock | 93 | 96 | 67 |
| pauses; drains; daemons, runners and keepers killed | 9; 10; 70 | 10; 16; 60 | 0 |
| processes (alive at a time) | 2,005 (86) | 1,911 (84) | 279 (15) |
| moves seen | 3,515 | 3,176 | 36 |
| worst time from a host's death to `wait` (losses timed) | 7.05 s (118) | 7.70 s (152) | 6.78 s (4) |
| longest wait beside an idle node | 2 s | 5 s | 2 s |
| exempt: no reachable idle node; pinned | 8 s; 43 s | 15 s; 51 s | 0 s; 0 s |
| broken promises | 0 | 0 | 0 |

The last run broke promise 5 on 1483f3a, with a wait of 113 s: a host that booted with an earlier clock stayed down for
the others. The same schedule was repeated after [the fix](membership.md).

Lost packets and stepped clocks excuse nothing. Datagrams between all pairs, 50 a second, timed each cut and pause and
put the scans on one monotonic clock, to within 0.1 ms of a straight line. A power cut silenced the machine, killed its
programs and dropped what roam had not synced; the kernel and its monotonic clock went on. No disk was filled, and the
order of wall clock readings is not judged within about 20 s of a step at home. What drove these machines is not in this repository.
