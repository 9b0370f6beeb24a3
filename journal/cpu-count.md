# Showing a job more CPUs than its home has

A pool that sizes itself had as many workers as home has cores, and so gained nothing. Programs count in five ways, as their sources show:

| way | who |
|---|---|
| `sched_getaffinity` | `nproc`, joblib, Snakemake, OpenMP, OpenBLAS |
| `/sys/devices/system/cpu/online` | `sysconf`, and so Python's `cpu_count` and `Pool()` |
| `/proc/cpuinfo` | R, through `grep` |
| `present` and its neighbours, opened relative to their folder | `lscpu`, and so GNU parallel |
| `Cpus_allowed` in `/proc/self/status` | GNU parallel, which takes the lesser of the two |

Only the chosen option was built.

| option | why not |
|---|---|
| a variable for each tool | R and Python 3.11 have none |
| a preloaded library | misses static programs and all that read the files, and would be mapped into every process |
| a mount namespace with other files | needs a privilege that `roam run` lacks, and cannot change a status or a call |
| **one more seccomp filter, for the affinity calls and for opens that only read** | costs a stop at each such open, but only under the flag |

The deputy wears the same filter, so nothing on a host knows of it. An open of a list is turned into `memfd_create`. The result is an ordinary file that survives `fork`,
`exec` and moves with no state in the keeper. The process allocates its pages itself, or a user could fill memory that is charged to the keeper.

## Above 1,024
A kernel with 4,800 CPUs refuses a `cpu_set_t` with EINVAL, and many programs have nothing else. But Python relies on that refusal to grow its set from 64 bits, and if
128 bytes were simply accepted it would stop there, and joblib would use 1,024. So that one size is accepted, unless the thread's last try was refused.

## Threads
`OMP_NUM_THREADS=1` keeps OpenMP and BLAS in check, but `nproc` then prints 1. The value `+1` was considered, since GNU's OpenMP accepts it and `nproc` does not;
it depends on an accident of two parsers, and other runtimes need not agree. `nproc` also starts with a `cpu_set_t`, and asks `sysconf` only if that is refused. Nothing in its calls sets it
apart from a program that cannot cope, so it is the one program that the keeper knows by name.

## `--max-cores`
Limiting a job's claims would not do, since a host lets guests use cores that nobody has been granted. So the limit is on processes: one starts only if the
busy ones leave room, and any that are too many are held. The scheduler's cure for a barrier is to start more processes than there are cores. Under a limit each of those displaces the one
that has run longest, and the displaced queue behind the newborns. In the order of births, two would take turns for ever while a third never began.

## Measured in a lab of three nodes with two cores
| | natively | under `--cpus` |
|---|---|---|
| opening and closing a file in Python | 7 µs, in a job without the flag | 80 µs |
| a `Pool` of 2,400 with 9,000 empty tasks | 7.4 s | 13.1 s |
| GNU parallel with `echo` | 13 s for 600 at `-j2400` | 23 s for 2,000 at 1,000; at 4,800 it had not begun after 40 s |

R's `mclapply` worked with 400 workers, and failed in `select` with 600 however high the limit of descriptors was.
