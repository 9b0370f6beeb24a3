# What the fixes cost

Each bug's file gives the cost of its own fix. This one has what they cost together, beside `dc0dbba`.

## Whole jobs
`make bench BENCH="farm sweep pool threads --processes 192 --runs 1"`: six four-core nodes, 1 Gbit/s, 1 ms, and 192 processes of 2 s and 50 MB.
The two commits took turns on an otherwise idle machine with 32 cores, three times each. Every result was the native one, and 81 to 84% of the CPU time was spent away in every run.
The figures are efficiencies, in the order of the runs. Each run has a seed and a native reference of its own.

| workload | `dc0dbba` | `a00c126`: the worst bugs mended |
|---|---|---|
| farm | 0.976; 0.937; 0.909 | 0.961; 0.947; 0.976 |
| sweep | 0.982; 1.000; 0.908 | 0.978; 0.924; 0.905 |
| pool | 0.855; 0.939; 0.959 | 0.946; 0.919; 0.839 |
| threads | 0.932; 0.924; 0.883 | 0.894; 0.936; 0.916 |

The runs of one commit differ by up to 0.11, which would hide a cost of a few points. Sweep forwards 6% more calls, and threads 3% more.

The same comparison after the fixes to calls, placement, stalls and recovery:

| workload | `dc0dbba` | `9dfbfdc` |
|---|---|---|
| farm | 0.973; 0.957; 0.983 | 0.926; 0.994; 0.961 |
| sweep | 0.903; 0.897; 0.912 | 0.971; 0.944; 0.945 |
| pool | 0.885; 0.883; 0.870 | 0.807; 0.895; 0.818 |
| threads | 0.885; 0.904; 0.927 | 0.877; 0.911; 0.959 |

**The pool has probably lost some six points.** The cause has not been looked for. The others are within the spread of `dc0dbba`'s six runs.

And after the fixes to replays, clocks, mappings and held processes. The end of each run's output was cut off, so the share of CPU time spent away is not on record for these:

| workload | `dc0dbba` | `6286336` |
|---|---|---|
| farm | 0.952; 0.889; 0.869 | 1.003; 0.901; 0.991 |
| sweep | 1.005; 0.897; 1.036 | 0.959; 0.873; 0.916 |
| pool | 0.920; 0.938; 0.899 | 0.792; 0.818; 0.906 |
| threads | 0.871; 0.876; 0.889 | 0.951; 0.955; 0.849 |

The pool is lower again, by ten points in the median.

And after the fixes that stop each `brk` and move the stub's frame. Every result was the native one, and 81 to 84% of the CPU time was spent away:

| workload | `dc0dbba` | `fd4e770` |
|---|---|---|
| farm | 0.983; 0.988; 0.998 | 0.964; 0.962; 0.994 |
| sweep | 0.928; 1.031; 0.955 | 0.908; 0.934; 1.082 |
| pool | 0.878; 0.883; 0.781 | 0.874; 0.796; 0.863 |
| threads | 0.920; 0.915; 0.904 | 0.877; 0.968; 0.933 |

Over the last three comparisons, the pool's median is 0.88 at `dc0dbba` and 0.82 with the fixes, in nine runs each.

## Single calls
| what | cost | for |
|---|---|---|
| a write to a pipe, socket or terminal by a threaded process at home | 60 to 130 µs more | [resized-window](bug-resized-window.md) |
| opening a file to read it at home, in a job that has spread | 110 µs instead of 5 | [proc-cpu-time](bug-proc-cpu-time.md) |
| a frequent call away, made outside the C library or by a static program | 24 to 76 µs instead of under one | [patched-code](bug-patched-code.md) |
| a frequent call away that meets another thread's in the stub | 24 to 76 µs instead of under one | [tiny-stack](bug-tiny-stack.md) |
| a `truncate` or `ftruncate` | two stops | [widely-regrown-map](bug-widely-regrown-map.md) |
| any call of a process that had sandboxed itself before its job spread | some 70 µs more | [filtered-reader](bug-filtered-reader.md) |
| under `--recover`, a `time()` in the first six ticks of a second | waits for the rest of them | [lagging-logged-time](bug-lagging-logged-time.md) |
| a private `mmap` of 2 MB or more at home | a stop | [small-pieces-fill-home](bug-small-pieces-fill-home.md) |
| at home, a `clone3`, a `signalfd`, a shared writable mapping of a file, a wait for an io_uring, a large `mremap` or `mprotect` | a stop | [untraced-clone3](bug-untraced-clone3.md), [signalfd-cpu-time](bug-signalfd-cpu-time.md), [mapped-both-ways](bug-mapped-both-ways.md), [ring-wait](bug-ring-wait.md), [late-sampled-growth](bug-late-sampled-growth.md) |
| a `brk` at home | a stop: short commands take some 10% longer, and a loop of small `malloc`s 22% | [late-sampled-growth](bug-late-sampled-growth.md) |
| a `read` at home | 45 ns more | the same |

## Availability
- Held processes' turns take up to a quarter of home's cores, and a large process waits 2 s or more for home's last memory.
- While a file server is mounted, each deputy has one more thread.
- A lost process that is larger than every remaining node [waits for a larger one](bug-replay-too-large.md), and so does its parent.
- Guests go to the disk sooner for an owner who grows fast, sometimes without need. In one trial he kept 79 to 90% of his core meanwhile, against 91 to 96% before ([fast-owner](bug-fast-owner.md)).
- On a home that its own job has largely filled, an allocation can [wait for 10 s](bug-trusted-allocation-kills.md). A move to a host that has filled meanwhile [fails](bug-crowded-arrival.md).
- Guests also go to the disk [to take turns with a sibling there](bug-family-on-disk.md), and [after waiting 5 s for room at home](bug-no-changing-places.md). Held processes' turns can [fill four fifths of home](bug-large-growers-wait.md).
- A blocked write that has been [cut](bug-blocked-writes-fill-home.md) crosses the link again.
- A confined job [cannot set the terminal's title or the clipboard](bug-terminal-answer.md), or show links and pictures.
- A job that a power cut has killed has [an unknown status](bug-long-job-status.md), and no longer 137.

## Protocol
The protocol's digest has changed, so a node with these fixes exchanges no work with one without. The upgrade waits for a node's jobs to end, as any such upgrade does.
