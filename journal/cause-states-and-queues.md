# A move or a hold showed in a thread's state, and in the kernel's queues

Three cases failed at 6ea925e. Each had one thread's wait, or its lack of one, seen by another process.

| case | at 6ea925e | now |
|---|---|---|
| `busy-shown-asleep` | a worker that only computes was `S` in 367 of 1,593 looks, and in 8 of 725 under `--shuffle 50` | 0 of 1,360 and 0 of 511 |
| `waiter-uncounted` | `GETNCNT` missed a waiter in 407 of 5,960 counts | 0 of 5,392 |
| `exclusive-wakes-two` | 3 of 25 events woke a second exclusive waiter | 0 of 25 |

## The state
It was put together from the two kernels' letters. But a held thread sleeps in `pause`, a deputy sleeps while its body runs, and a body
sleeps or stops whenever it waits for its runner. The rule is now the other way round: **a thread is asleep only in a wait of the program's**,
and all else is like a wait for a core. Such a wait is in one of three places (`state_of` in `home/src/process/stops/views.rs`):

- on the host, whose runner says so: a futex, a sleep that it times, or a `vfork`;
- in the keeper's notes, between being taken out of a call and put back;
- in home's kernel, which tells by the call's address whether it is the program's or the stub's.

Going by the host's answer alone would have shown a sleeper as running during each move, since a freeze withdraws its call.

A job's reads of `/proc` were amended only once a process had left. The first hold now starts that too. **The cost** is that a job which is
held but never spreads pays for the stop at each open, about 100 µs ([figures](bugs/proc-cpu-time.md#cost)).

**What is left.** Before its first hold or departure, a job can see `t` in one of its processes, for the moment of a stop. A sleeper can be `R` for the
moment between a stop and the keeper's note of it.

## The queues
A move takes every thread out of its call. For most waits nobody can tell. For these two somebody can, so no move interrupts them (`abi/src/queues.rs`).

| option for semaphores | verdict |
|---|---|
| wait in the deputy, and refuse moves meanwhile | a guest could then keep a desktop from its owner for ever, or a forced return would still show |
| make `GETNCNT` wait for the move | it would miss observers outside the job, and the waiter would still lose its place |
| try with `IPC_NOWAIT`, and go home only on failure | not built. It would keep a lock without contention away, but under `--shuffle 0` the try and the return are parted by a move each time |
| every wait at home, as for a zero before | `ipc::message_queues` waits for 50 ms, and has to stay away |
| **a wait of at most 250 ms in the deputy, for which a move waits; any other at home** | chosen |

A process with `EPOLLEXCLUSIVE` in one of its sets stays at home. It is a server, and gains nothing away.

**The cost.** A process that takes a System V semaphore without a short timeout comes home for each, even if that is free, and placement then
keeps it there. POSIX semaphores, which Python uses, are not touched.

**What is left.** A deputy may wait on a set that another process has made exclusive, or has sent to it, after it left. That wait now [stands through a move](standing-calls.md) (`tests/cases/exclusive-in-move`). The stop for a new filter interrupts such waits as any other.
