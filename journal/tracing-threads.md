# Several tracing threads

## The problem
On 246 separate machines, three of six ordinary jobs kept 3 to 21 of 480 cores at work. In each the keeper's one tracing thread was 99% busy, beside idle cores.
`make bench BENCH=births` shows the same in the lab: the rate stops rising at 92% of one thread, and then falls as the load grows.

Linux ties a tracee to one thread, and gives a child its parent's. So three things were needed: state that threads can share, a way to pass a process on, and a way for each thread to hear of its own stops.

## Shared state
| option | verdict |
|---|---|
| One lock for the job, given up around slow calls | Not built. Each such call is inside code that assumes that nothing else runs, so it has all the races of fine locks and hides them from the compiler. |
| Nothing shared, and mail for everything | Not built. Thirty places look at another process's record and need the answer before a thread goes on. A wake-up of another thread costs 40 µs on the virtual machine that was used. |
| A lock for each field | **Chosen.** `Locked` has the methods of `Cell` and `RefCell`, so only declarations changed. |

What one thread had made atomic by itself, and what does so now:

| | |
|---|---|
| A dead child's time is in its record or in its parent's; a body's time is the live copy's or `used_away` | `Accounts::lock` |
| A death that the kernel has reported is known to all | `Tracer::deaths`. Any thread may collect a death, since that takes no ptrace request |
| Mail closes the loan of a process's slots | The inbox is held while a loan is made, and mail goes in before the loan is closed |
| Events of inotify that have been taken have had their effect | `Watches::looking` |
| A new body either is told of its host's loss or finds it lost | Each side writes before it reads |
| `roam kill` reaches a newborn once | The broadcast keeps its lock while it sends, and remembers to whom |

A spare thread is dismissed by its own task, and a braked thread resumed by its own tracer.

**Deadlocks.** Reading found one with three parties: a move held its facts and wanted the job's totals, an end held the totals and wanted the tracker, and a report held the tracker and wanted those facts.
A temporary build then logged each pair of nested `Locked` by type, through 58 tests with processes changing threads. Its 101 pairs had four circles. Two were a parent and its newborn, one two different accounts,
and one is only ever taken by a tracee's own thread. That check does not see other kinds of lock. The rule is that a record's locks are taken last.

## Passing a process on
There is no request for it, so one thread detaches and another seizes. In between nobody traces the process, and a call that its filter shows would fail with ENOSYS. So it is set to call `pause` with all signals blocked.
That is done at a trap, which is put back afterwards, so the rest of the keeper does not know of it. What can happen in between:

- **SIGKILL.** Its pidfd is watched from before the detaching. After the seizing the same pidfd says whether the number is still its own.
- **SIGSTOP.** It stops natively, and the seizing reports that.
- **The brake's SIGSTOP** would be seen by its parent. One that is pending forbids the handover. And the `syscall` instruction is read first, since a fork does not copy the page tables of code, and that fault could send one.
- **The keeper dies.** The process would sleep for ever, with its pipes open. At 500 births a second that is likely. A rendezvous of the two threads would only shorten the time. Instead a pipe with `O_ASYNC` on both ends sends it SIGKILL when the keeper's descriptors are closed.
- **Another thread looks at it.** `check_traced` counts it as a tracee meanwhile.

A handover takes 0.25 ms. Only a process of one thread is passed on, which every newborn is.

## Hearing of stops
SIGCHLD goes to the whole keeper and does not queue. `waitid` for anybody walks all tracees, and was 11% of the thread with 300 guests.

| option | verdict |
|---|---|
| One thread collects for all | Not built: a further wake-up for each stop, and it still walks them all. |
| Each blocks in `waitid` with `__WNOTHREAD` | Not built: it cannot wait for descriptors and timers too. |
| `IORING_OP_WAITID` | Not built: it needs Linux 6.7, is often switched off, and walks as well. |
| BPF on `signal_generate`, into a ring for each thread | **Chosen.** The tracepoint is passed even for a signal that is dropped. It names the tracing thread, and the sender by its ID in that thread's namespace, so no layout of the kernel's is needed. |

A job on a kernel without BPF keeps one thread, and its keeper logs that. A job of 32 processes or fewer never loads the program.

## Which thread
The first thread also answers the daemon and listens to links, so it gets no newborns. A further one keeps its own until it has 32 more than the least, which spares a script's commands the handover.
One launcher stays on the first thread, where its forks wait behind no moves. With eight launchers there it was 75% busy at 600 births a second, so all but one leave.
And a link thread now puts news into the inbox itself, unless an earlier message is still with the listener. Running the whole listener on the link thread was rejected, since it reads files and that thread keeps leases.

## Gains
Small programs born, sent away and reaped a second; lab, 1 Gbit/s, 1 ms.

| | eight-core home | six-core home, one run on a busy machine | its busiest thread, ms each |
|---|---|---|---|
| one thread | 254 | 193, and 79% of that at twice the load | 4.8 to 6.2 |
| several, alone | 580 | 397, and 91% | 1.6 to 1.8 |
| with [cheaper births](cheap-births.md), placement on its own thread, launchers spread and news posted directly | | 500, and 100% | 0.9 to 1.3 |

The last row had six hosts of one core instead of three of two, and its four changes were not measured apart. Scripts went from 50 to 102 a second by the threads alone.

**Wrong guesses.** A job of 20,000 sleepers took over 120 s to be born, which looked like the handover. It was placement, which sampled every one of them on the first thread.
And moves to a host with 500 guests on one core took 500 ms, which was the runner's looks at their memory.

## Tests
`handover.rs` has the four things that can happen in between. `tracing_threads` runs a large job on the released build. The planted `RestlessTracers` gives every job four threads, and passes a process on at one turn in eight:
each small program runs under it, and so does the fault matrix in `make test-faults`.

Under it `matrix::crash::home` failed once, when two of those labs shared five cores: one move never reached its point, and the test did not say why. It now does. It passed on the next run.

**The cause showed once link threads posted news themselves:** seven long tests hung in a pre-copy. A turn first looks for the move's steps, and then takes any other mail. A step that came between the two was taken as other mail, and dropped.
With one thread nothing could come there. Steps and deaths now wait in the inbox while a move is under way (`waits_for_move`). The first failure fits that, and should have been followed up rather than run again.

Other failures of the first whole runs, which had many further changes in them:

| test | what was done |
|---|---|
| `unfinished_messages`, once | The handover's interrupt could cut a resumed call that was about to be shielded. By reading. |
| `hot_calls`, once | `getrusage` was 1.7 ms behind the CPU clock. By reading, time had passed between the two calls of a capture, which now agree. |
| `closed-in-accept`, 2 of 6 | A close overtook a call that had just been put back. With a wait until that showed its call, 1 of 84 failed. It now waits until the thread sleeps. |
| `crash-floods-link`, 1 of 7 | One host worked for 54% of the time. **The cause is not known, and nothing was changed.** |
