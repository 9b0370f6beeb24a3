# Births and deaths passed through the tracer

## The problem
Two open bugs, and several mended ones, had one cause.

- A traced zombie belongs to its tracer. Its pidfd is readable at once, but its parent can reap it only after the keeper has. The repair was a filter that stopped the waits of each
  process that had made a pidfd. It could not know of [a pidfd from elsewhere](bugs/lent-pidfd-wait.md), nor help a parent outside the job.
- Linux reports no birth if the parent is being killed. The keeper looked for unclaimed tracees once a second, and parked their parents to be sure. So [an orphan started late](bugs/orphan-starts-late.md).

## The cure
Every thread of a job stops as it exits (`PTRACE_O_TRACEEXIT`), and the tracer deals with that stop by itself (`os/src/tracer.rs`).

- **A first thread is let go** there. It makes no further call, so its filter needs no tracer. The kernel then tells the parent and the pidfds in one step, as natively. Other threads stay traced: a process has not ended,
  for either, until the tracer has reaped those.
- **The keeper hears of the end through a pidfd of its own** (`os/src/exits.rs`), and only then gives the status `Ended`. So that still means that the memory is free and the children have been adopted, on which the accounts of CPU time
  and placement rely. Ends are collected before each other status, so a parent that has reaped a child and then stops finds its account in order.
- **A thread that was killed in a fork still has the result in `rax`.** If that names an unclaimed tracee, the stop is reported, and the child is taken in as at any birth.

Gone are the filter for polled children, the following of processes that could not wear it, the stops at `pidfd_open` and at waits on a pidfd, the parking of a stray's parent, the 0.3 s search for a deputy's orphan, the task that ended roam's own strays,
and the guess at which signal had killed a stray's parent.

## What was learnt on the way
| finding | consequence |
|---|---|
| `PTRACE_DETACH` wakes a thread as a signal does, and nothing clears that during an exit. A FUSE server got `FUSE_INTERRUPT` for the exit's close after a detach, and none after `PTRACE_CONT` | Such a server may give up storing the file. So a process that has one open for writing stays traced, and in a job that can write to one, waits that do not block stop. `tests/cases/interruptible-exit` checks both |
| SIGKILL takes a thread from any stop to its exit stop, where requests succeed. The message of a birth would be read as the exit status: a child with PID 9 | Each resumption, and each reading of such a message, first checks that this is not the exit stop. That is one more `ptrace` call for each stop |
| A first thread also exits when another one execs, and then its ID comes back | The tracer keeps its entry until the pidfd is readable, and takes it back at any status |
| A first thread can exit long before the others | The last thread gives the status and the CPU time. Signals go through the pidfd |
| A confined job's relays wait for the end of its first process, and its parent must not hear of that before they have caught up | That process stays traced |

Reporting every exit stop to the process's task was considered and left: a task that waits for a file server or a move would then delay its own death, and an exec would wait for it.

## Cost
One more stop for each thread. In a lab on a machine that was busy with other work, six runs each:

| seconds at home | 6ea925e | now |
|---|---|---|
| bash runs 1,000 commands | 2.5 to 3.0 | 2.1 to 3.1 |
| 5,000 threads in turn | 1.1 to 1.3 | 1.3 to 1.8 |

A thread other than the first needs that stop only for a fork in which it is killed. But nothing tells beforehand which threads fork.

## What is left
- A pidfd can still be readable some microseconds before the wait succeeds, if the exit stop is missed. Linux skips it when a thread calls `exit_group` just as it is killed. The keeper misses it if it loses its core between its check and the
  resumption, and the thread is killed just then. The same goes for a process that stays traced for a FUSE file, if its parent is outside the job or the file system was mounted after the job began, and for a confined job's first process.
- If the stop is skipped for a thread in a fork, which takes two kills, its child is still found by a look once a second (`process/life/strays.rs`).

## Tests
`tests/cases/lent-pidfd-wait`, `orphan-starts-late`, `last-threads` and `interruptible-exit`.

## A birth that was dealt with after the death
`threads-fork-after-kill` then failed once in 80 rounds at home. By reading: a birth had been collected, another thread took SIGTERM and was let go, and only then was the child taken in.
Nothing showed the signal any more, so the child did not get it. Such a birth is now left to the exit stop, which has the status.
That was not all. In runs of 80 rounds on two cores a child survived in 6 of 67 before, and still in 1 of 73. With the log at `trace` it did not show. So a child whose maker is dying now also gets
the signal with which any thread of that process was last resumed, and then none survived in 228 runs. Which race that closed is not known. No stray was adopted in those runs.

## Why the early pidfd stays
Linux makes a pidfd readable when the process becomes a zombie, traced or not, and lets only the tracer reap a traced one. So the two agree only if the tracer has let go before. It can do that only in a stop, and a thread with SIGKILL pending enters none.
It cannot let go early either: without a tracer, each call that the filters show fails. And no request resumes a thread only if it is still in the stop that was seen.
So the moment cannot be removed, and can only be hidden from a waiter, by stopping its wait until the keeper has reaped.

- **A parent outside the job** wears no filter and has no tracer. There is no cure for it at user level.
- **A parent inside the job** could be stopped at every wait that does not block, as is done under FUSE. That is a cure, and it was not built. Python's `multiprocessing` polls all its children whenever it starts another,
  so a pool of 2,000 would stop two million times, which at 30 to 60 µs each is a minute or two. Stopping only those that have made a pidfd is the repair that was there before, and misses one from elsewhere.

**Second reading**, with nothing built. For a parent outside the job it holds. Two more ways were looked for. A tracing thread that ends lets its tracees go without a stop, but it cannot know of the kill before the zombie is there.
And a first process that is only a stand-in for the program would not have its PID. For a parent inside, it is open, as is said.

What is still open shows in `tests/cases/early-pidfd-of-first` and `tests/cases/early-pidfd-in-job`, which are expected to fail.
