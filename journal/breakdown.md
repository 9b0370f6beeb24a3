# Measuring where the core-seconds go

**The problem.** A job's efficiency says that time was lost, and not where. On one-core nodes without delay little was lost at all, so the benchmarks
looked good while a night on separate machines scored 0.58. Asking roam for the causes would not do: its own picture of the load was one of them, and
two versions of it have to be compared.

**The choice.** Sample `/proc` and the top cgroup of each node ([docs/benchmarks.md](../bench/README.md#where-the-core-seconds-went)).

| question | considered, and not built | built |
|---|---|---|
| How much was work? | Summing over the job's processes loses each one's last interval. Reading the guests' cgroups ties the benchmark to one layout of them. | The node's CPU time, less that of long-lived processes. In small trials it came to 1.02 to 1.11 times the native CPU time. |
| Is a guest waiting for home? | Counting sleeping guests at each sample: capped by the idle time, that is biased low, by a fifth for four guests that sleep half of the time. | The time in which its threads neither ran nor waited for a core, from `schedstat`. |
| Is work waiting? | Counting stopped processes depends on how roam stops them. | The job's unfinished processes, which all have a part at home; for a pool, its unfinished tasks if they are fewer. |

**What it cannot tell.** A guest that sleeps of its own accord counts as waiting for home; the workloads do not. A move that is queued shows no growing
memory, and counts as idle beside waiting work.

**Native runs on separate machines.** Each machine used to run its part of one job after another. With 40 jobs on 600 machines that is one or two
processes at a time, and a launcher's start for each, which would have counted as work. Now the processes of all jobs are dealt out singly, and the
launcher's time is measured and taken off.

**What went wrong.** Killing a machine's daemon left its runners behind, as it is meant to, and they were still there in the next run. The benchmark
now ends every process of its own copy of the binary.
