# A thread at home stood still for good beside many that poll

## How it showed
A program that starts 200 threads, each of which sleeps for 500 µs in a loop, never got to start the last of them under a plain `roam run`. Natively that takes a quarter of a second.
No odd call is needed: a pool whose idle workers poll will do. With 64 threads and sleeps of 1 ms it was only slow.

## Cause
Each relative sleep at home stops for the keeper, which can let some 20,000 go on in a second. It collected 64 statuses, let those threads go on, and collected the next 64.
But `waitid` names the youngest tracee first. If 64 younger ones had stopped again by then, an older one never came up. The oldest is the job's first thread.

## Fix
Once a sweep has collected more statuses than there are tracees, it collects the rest before it lets any go on (`Tracer::sweep` in `os/src/tracer.rs`). That ends, since a stopped thread does not stop again.
Shorter sweeps are as before. Runners have the same code.

## Test
`tests/cases/starved-thread`. It did not end in 25 s without the fix, and takes under 2 s with it.

## Cost
A keeper or runner that cannot keep up attends to nothing else while it collects one status of each tracee. That was not measured with thousands of them.

## What is left
Such a program is still slow at home. The 200 threads take 4 s to start, and their sleeps last several milliseconds or more.

## Attacks
The author's: beside 300 threads that poll, `roam ps` answered, a move away and one home took 0.3 s each, and SIGTERM acted within a second. The case's program also ends under `--on`.

A second reader looked for a sweep that never ends, or that costs a lease, and found neither. Each of these ran once, on two nodes that had four cores together:

| threads, most of which sleep for 500 µs in a loop | where | the first thread's longest sleep of 1 ms |
|---|---|---|
| 1,500, of which every eighth makes and joins threads, for 12 s | at home | 4.0 s |
| 900 of the same mix, for 15 s, beside a sibling that computes | `--on` | 0.6 s |
| 1,500 that only sleep, for 20 s, beside such a sibling | `--on` | 2.1 s |

All ended well, and `roam ps` answered within a second meanwhile. The guests were still on their host when it was asked, 12 and 20 s into those runs.

By reading only: the last part of a sweep lets nobody go on but an unclaimed thread that is exiting, and a newborn stops before it can make others. So it ends.
A keeper that is saturated at home while its job also has guests was not tried.
