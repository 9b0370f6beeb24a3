# Under `--cpus`, `mpirun` finds no CPU in a narrow cpuset

Found by a model testing real programs, at 06973583. 1505b09d has it too. Still open; no fix has been tried.

## How it shows
On a lab node whose cpuset was CPU 14, Open MPI's `mpirun` failed under `--cpus 2` and `--cpus 3` with "hwloc: Topology does not contain any PU, aborting!". It worked without roam, and under `--cpus 100`.
MPICH printed a like error, and went on. It takes a session whose cpuset has none of the CPUs below the count, as in a container or under `AllowedCPUs=`. It breaks U4 and B13.

## Cause
`ShownCpus` in `crates/home/src/cpus.rs` shows the CPUs from 0 up as the only ones that are online, and leaves the cgroup's cpuset files as they are. hwloc takes the CPUs that are in both lists.

## Test
`tests/cases/cpus-outside-cpuset`, which is expected to fail. It compares the two lists itself, so that it needs no MPI. It failed 8 of 8 runs, and 2 of 2 at 1505b09d. It passed 2 of 2 with `CONTROL=1`, which leaves the flag out.
