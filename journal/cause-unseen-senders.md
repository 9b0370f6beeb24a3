# A tracer does not see a signal being sent

## The problem
Two cases were marked because a tracer hears of a signal only when a thread stops for it.

| case | what the tracer lacks |
|---|---|
| [`aimed-from-outside`](bugs/aimed-from-outside.md) | which thread the sender named. The details are the same for all |
| [`killed-but-stores`](bugs/killed-but-renames.md) | a moment inside the sender's `kill`, in which Linux natively ends all threads. 27 of 30 processes stored after it |

Both pass now. A BPF program on the tracepoint `signal_generate` runs inside the sender's call (`os/src/sendings`). A keeper attaches it when one of its processes first gets hidden masks,
which is mostly at a second thread. For any other signal on the machine it returns after one read, or three if the recipient is traced.

## The name
The program counts, for each thread and signal, how often a sender has named it. The keeper counts how many of those it has seen taken. A thread that is owed one keeps the signal, or is passed it.

| option | verdict |
|---|---|
| the whole details as the key | built, and failed: on Linux 7.3 the program read only zeros for a plain `kill` |
| the last 16 names for each signal, counted back by those still queued | built, and failed `late-unblocked-signal` in 355 of 918 rounds. Several threads can each have one in hand, or in a queue of their own |
| **a count for each thread** | chosen |

## The fatal signal
The second reading had proposed to signal each thread from the program. By reading the kernel, that cannot work: the tracepoint has interrupts off, so the signal is put off to an `irq_work`, and a core has only one.

| the one signal | verdict |
|---|---|
| SIGKILL | ends all threads, with the wrong status |
| SIGSTOP | stops only the thread that takes it, until the tracer has answered |
| **SIGCONT** | chosen. It makes every seized thread trap before its next instruction, which is the very flaw of [the bare SIGCONT](cause-bare-sigcont.md) |

The program sends it only where Linux would take its shortcut: the action is the default and ends the process without a core, a thread neither blocks nor awaits it, and the process is not stopped.
It also notes the process. The keeper looks that up before it lets a parked thread go, checks for itself that a fatal signal is overdue, and deals it.

## What is left
- `bpf_send_signal_task` came with Linux 6.13. On older kernels [the argument](cause-fatal-signals-wait-for-the-tracer.md#why-no-more-can-be-done) stands, and the names are still right. Without BPF or BTF neither is cured.
- By reading, the kernel refuses that signal if the first thread has already exited, and the program misses one that comes while the keeper has blocked all signals in every thread, to put them back into their calls.
- A signal for a thread that is taken unseen, as by a signalfd, leaves that thread owed one. It then gets the next such signal for the process. A `sigqueue` with the ID of a thread that is in a stop goes to the first.

What is still open shows in `tests/programs/regressions/queued-for-stopped-thread.c`, which is expected to fail.
