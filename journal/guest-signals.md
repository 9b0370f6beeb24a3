# What a guest's signal costs

## The problem
On 246 machines, a job whose processes each had a timer of 2 Hz kept at most 21 of 480 cores at work, with its keeper's tracing thread 99% busy. In the lab, 2,000 such guests did not end in 200 s.
Each did an append and a sleep of 50 ms in turn. Reading the code showed that the signal was the smaller part of what a tick cost:

| for one tick | before | now |
|---|---|---|
| stops of the deputy for the signal | 3 | 1 |
| reads of `/proc/PID/status` | 1, opened by name and searched up to four times | 1 `pread` of an open file, searched once |
| reads of the deputy's memory | 3 | 0 |
| stops of the body | 7 | 4 |
| short sleeps that then go home | 8, each with a stop | 1, with none |
| writes that then go through the deputy, for want of a duplicate | all, since each stop closed it | 0 |
| round trips for the handler's return | 1, on a link thread | the same |

## The least that it can be
A traced thread stops for each signal that it takes, and nothing turns that off. So one stop is the least while deputies are traced.

| option | verdict |
|---|---|
| The deputy blocks its signals and takes them by `sigtimedwait`: no stop | not built. A blocked signal cuts no call short, and Linux would choose other threads |
| The deputy's handlers point into the stub, which reports through the mailbox | not built. The stop remains, and each `sigaction` would have to be translated |
| The keeper remembers the action, sets the mask itself and cancels the signal | **chosen**: one stop, and one more for the first signal after a `sigaction` |
| `PTRACE_PEEKSIGINFO` in place of `status` | not exact: it misses a signal whose details found no room. And only `status` shows the mask inside a `sigsuspend` |
| The body returns from its handler without waiting for home | not built. The deputy still has to be woken for its mask, and a signal that is pending would come after instructions that natively follow it |

The keeper now does what the kernel did, so it has to get these right (`serving/handlers.rs`, tested by `changed_actions`):
- Another thread's `sigaction` may be under way. The keeper waits until that is done or its thread has stopped. A mailbox notes each one that is posted, also by a link thread.
- `sigaction` discards a pending signal that it makes ignored, and the reset of a one-shot handler does not. So that signal is taken out and put back.
- A mask that is set by ptrace wakes no other thread for a signal that it blocks, so the others are interrupted.

## Sleeps
A runner times short sleeps itself, but sent the eight after a signal home, so that the kernel would settle whether a sleep or a timer ends first. For a slow timer that is most sleeps, and not the one that the next tick meets.
The query for SIGALRM's action now reads `ITIMER_REAL` too, and each tick says when the next is due. Only a sleep that would last until then goes home. POSIX timers still get the old rule.
A deputy also stopped as it entered any wait with a relative timeout, only so that the keeper could note the deadline. That is now noted when the call is posted.

The first version of that read the timeout through the mailbox whatever its address, and a bad pointer made the keeper panic. The test `sleeps` found it.

| 2,000 guests at 2 Hz; 14 cores of a busy machine, one run each | appends a second without timers | with |
|---|---|---|
| 6ea925e | | no end in 200 s |
| several tracing threads, and all of the above but the next tick's time | 36,009 | 25,035 |
| with that too, and `status` kept open | 36,028 | 36,062 |

## Overload
Timers fire however little gets done. Once a signal waits for longer than its period, each handler returns to the next tick and the program gets nowhere, and all other work of the tracing thread waits behind signals.
Now a tracing thread takes on 16 new signals between two looks at all else, and the rest wait in order. One that a call has raised or let through, as a handler's return does, does not wait. That tick sets the timer going again,
so its handler returns to the program. Ticks merge at home meanwhile, as on a busy machine.

Two other ways were weighed and not built. Dropping the pending tick loses a POSIX timer's count of overruns. Hiding the signal for a while lets the program make calls while its timer is overdue.

## Figures
`roam-bench signals`, in a lab on a quiet virtual machine with 32 cores (AMD EPYC): a home of eight cores, 22 hosts of one, and 1,000 of 2,000 guests with a timer. Each waits in `pause`, so a handler brings up to two forwarded calls with it.
A *step* is a round of a guest's main loop. The ranges are of three runs, alternated with ca9debff, which so had six.

| | 6ea925e | several tracing threads (2ad83d5) | with all of this (ca9debff) | without roam |
|---|---|---|---|---|
| handled a second, at saturation | 3,042 to 3,357 | 15,963 to 16,614 | 17,413 to 21,499; median 20,540 | 354,000 to 444,000 |
| at twice that load | 3,195 to 3,323 | 17,145 to 17,601 | 18,681 to 21,682, and never under 0.96 of the run's best | |
| steps a second there | 0 to 54 | 704 to 857 | 7,905 to 8,949 | |
| µs of home for a handler there | 483 to 497 | 408 to 420 | 329 to 388 | 18 to 22 |
| the same at 10,000 a second, with a step for each | | 644 to 664 | 516 to 563 | |
| the same for 200 guests at 10 Hz, alone | 561 to 619 | | 549 to 602, in three | |
| and among 2,000 | 611 to 685 | | 555 to 722, in three | |

The slowest of the six runs waited 8.6 s for the hypervisor, and the others under 2 s. The last column but one has other changes too.

**The wrong guess** was that two stops fewer would make a signal several times cheaper. They save about a sixth of home's time, and beside 6ea925e nothing at a low rate. Most of the gain in rate is the tracing threads'.
What this work adds is a quarter more signals, and ten times the steps under overload. The queue for new signals is the likely cause of that, but was not measured alone, nor were the single stop and the open file.
"90% of the peak" says little here, since 6ea925e meets it while its guests do nothing but run handlers.

**The bound is home's cores**, about seven of eight being busy, and their largest cost is waking threads. At 10,000 a second, link threads have 39% of home's time, tracing threads 25%, deputies 18% and doorbells 8%.
Wake-ups and switches lead the profile with over a third of it; no function of roam's has 1%. By count, a handler and its step wake a thread at home ten times, four of them for the signal itself and three for each call.
The next step is fewer of those: let the link thread send a round's signals together, and answer a handler's return without the doorbell.
A handler costs its host 1.35 to 1.46 times as much among 91 guests as among 9. That was not traced; it includes what idle guests cost.

## A parent that reaps on an overloaded home
A deputy is now lent niceness from a wait until any other call, as a parent at home is. In `slow-reaper`, beside 200 programs on one core:

| | from the first of 160 children to the last | the case's count, which may be 10 |
|---|---|---|
| before | | 14 s |
| 10 steps | 1.2 s, 1.8 s | 10 s, three times |
| 20 steps, set by hand before the loss | 0.4 s, 1.9 s | 8 s, 9 s |
| 20 steps, lent | | 9 s, 8 s |

It gets 20. In the slower runs one child came 0.6 and 1.7 s after all the others, most likely because its own deputy waited for a core on which to die. So the margin is about a second, and the case stays marked.

## Queued signals in a crowd
`queued-in-crowd` wants 600 handlers in 3 s, on two crowded nodes with a quota. With fewer stops it still ran 29. With the deputy and the body both at a niceness of -20, set by hand, it ran 151 and 172.
So priority is no cure: each handler still needs a round trip, and turns for the keeper and the runner. A cure has to run queued handlers without a trip between them. Home would send the next signals ahead,
the runner would use them for as long as handlers make no call, and home would take them from its queue afterwards. That was not built, and the case stays marked.

## Timers on a busy machine
The 2,000 guests of the table under "Sleeps" kept 84% of their appends at db09240, and 89% and 90% later, while other labs ran. Their eight hosts then used 6.6 cores, and home 2.6 of its four. So that loss is probably queueing on hosts with 250 guests each.

On the quiet machine, `roam-bench signals` at f948b765 handled 23,363 and 23,379 a second, and 0.99 and 0.97 of that at twice the load. A run with 1,000 guests, before that commit's changes, gave 23,423.
One in a series that waited 137 s for the hypervisor gave 14,733. So the slow runs are probably the virtual machine's.
