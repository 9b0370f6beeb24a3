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

## Single calls
A write to a pipe, socket or terminal by a threaded process at home is now watched, and takes some 60 µs longer ([resized-window](bug-resized-window.md)).

## Protocol
The protocol's digest has changed, so a node with these fixes exchanges no work with one without. The upgrade waits for a node's jobs to end, as any such upgrade does.
