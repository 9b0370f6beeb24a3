# The keeper's structure, and its threads

## The problem
The keeper was both the hardest code to read and the limit on a job's calls, for one reason: everything reached everything. `Process` was one type over 20 files, its modules imported each other in
circles, and a move was a long `async` function that ran the process's event loop from inside itself. The model checker had a copy of that function's logic, made by hand. No part could be given to another thread, since
each held the whole `Job`.

| | before (b2a965d) | after |
|---|---|---|
| imports between modules | circles | layers, in the order of `home/src/lib.rs`; `make lint` fails on a circle |
| where a process is | several fields and flags | `Copies`, with `Place::Home` or `Place::Host` |
| a thread's state | booleans | one enum at home, two on a host |
| a move | nested loops, and a copy for the model | one state machine without I/O (`protocol/src/migrate.rs`), run by the keeper, the simulator and the model checker |
| ordinary calls | on the tracing thread | on link threads |

The model checker now covers rounds of pre-copy, which the copy had left out: 35 million states.

**Not done.** "Parked" and "running" are variants, and not types as in Reverie. A process's threads are in a table and change state at the kernel's will, so each use would have taken one out
and put it back. `Process` is still one type; its files are now grouped by what happens to it.

## Calls without the tracing thread
Only the thread that seized a tracee may make requests of it, but an ordinary call needs none: the deputy reads it from shared memory. The difficulty is everything else that can happen meanwhile: a signal, a death, a move.

| design | verdict |
|---|---|
| a lock on each process, taken by both threads | every `await` of the process's task becomes a place where the state can change |
| the task *lends* its threads' slots to the link whenever it sleeps, and takes them back before it does anything | **chosen.** The slots have one owner at a time, so the task's code did not change |

## Each bottleneck in turn
Lab, 8 hosts, a home of four cores, 1,000 processes whose calls take the deputy. The machine was shared, so these show only the order of things; [benchmarks.md](earlier-benchmarks.md) has figures from a quiet one.

| design | calls a second | what the profile said next |
|---|---|---|
| b2a965d | 90,000 | one thread, always busy |
| link threads, each call's end announced by its doorbell | 96,000 | the threads that wait for doorbells took 30% of home's CPU, in waking and being woken |
| the results of a large batch are looked for, without doorbells; small buffers lie in the shared segment | 139,000 to 159,000 | the deputies' own wake-ups and switches |

**A wrong guess:** that more threads would be enough. Home's four cores were already full, with deputies. The gain came from waking less.

## CPU time at home
Every reading of CPU time stopped at the keeper, to have the time away added. A process that has never been away has none to add, so that filter is now put on at its first departure.
Such a process reads its CPU time at 1.01 times the native cost. `times` still always stops, since it also counts children.
