# Calls that tracing woke in vain

## The problem
Linux drops an ignored signal as it is sent, unless the process is traced. Then it wakes one thread, and stops whichever thread takes the signal first.
At 6ea925e the keeper [repaired each call that this had cut](ignored-signals.md): it followed 256 calls after every sign of such a signal, doubted a deputy's short results, had three
filters for transfers, and took up again the rest of a `recvmsg`, a `recvmmsg` or a wait for a ring. Every call, driver and file server wakes in its own way, so the repairs had no end.
Nine open cases had this cause: `closed-in-accept`, `closed-as-read-wakes`, `interruptible-read`, `ring-submit-wait`, `copy-within-file`, `timeout-set-by-another`, `handler-after-ignored`,
`receipt-in-pieces` and `borrowed-for-receipt`. A tenth, `ignored-timer-overruns`, came from taking each ignored tick. All ten pass now.

## The options
| option | verdict |
|---|---|
| go on repairing | five attempts had passed their cases, and made common calls 70 to 1,400 times slower |
| stop tracing processes at home | CPU time would run backward after a return, and `time ./job` would be wrong |
| keep ignored signals blocked in every process | exact, but a bare tracer that did so made a shell's `read` loop 5 times slower, since bash changes its mask for each line |
| **keep them blocked only where a wake-up can go unseen** | chosen |
| stop a running thread by a perf tick, and a sleeping one by a breakpoint | not built: perf needs a privilege on Debian, and its SIGSTOP discards a pending SIGCONT. A filter's stop at the few unsafe calls has no race either |

**Who gets masks.** A single thread always stops for the signal that woke it, so the code that puts it back into its call after a move serves here too, and it needs no mask.
A filter is inherited for good, so a shell, `xargs` or `make` must not get one. A process is masked from its second thread on, or once an ignored signal has come from a timer or
was pending again at its own stop. We first meant to mask a process at its first ignored signal. But `xargs` ignores SIGCHLD, and all its shells would then have paid.

**Who gets shields.** Some calls cannot be taken up again by anybody: `recvmsg` with `MSG_WAITALL`, `recvmmsg`, waits for a ring or for asynchronous I/O, and a copy within one file. The job's filter
stops them, and the keeper blocks the ignored signals and withholds its own interrupts until their exit. Those that can wait for ever are made at home, since a forced return could not wait for them.
So is a close of a descriptor on which another thread waits in anything but a plain transfer.

## How the mask is hidden
- `Tracee::mask` and `set_mask` speak of the program's mask, and add the hidden signals themselves. So the thirty places that use them did not change.
- For `sigreturn`, `sigpending` and the start of a handler, the real mask is *lifted* to the program's for that one step, and settled at the next stop.
- A hidden signal stays pending. It is discarded when the program blocks it, waits for it or gives it a handler. The thread is resumed with only that signal unblocked, and stops for it before its next
  instruction. That takes no call, so it works under a filter of the program's own. If another thread takes the signal first, this one faults at address 0, where the keeper has pointed it.
- A `sigaction` that changes what is ignored returns only when every thread has its new mask.

## Wrong guesses
- **That only a new handler has to wait for the other threads.** `handler-after-ignored` still handled 99 of 100: the first thread had not yet blocked the signal when it was given its handler again, so nothing had changed for it.
- **That a mask may be settled at any stop.** The exit of a resumed call did so without discarding: 99 of 100 again. Then 1 of 100 under `--shuffle 20`, twice: a thread that a move had parked already was
  not settled by the `sigaction`, and the end of a move released the caller early.
- **That `sigtimedwait` can be corrected afterwards.** By then it has written the details of the hidden signal. `random_calls` found that in its 102nd sequence.
- **That `PTRACE_SETSIGMASK` is a `sigprocmask`.** It wakes no other thread for a pending signal that this one now blocks. We saw that by reading. The keeper answers the call itself only if no signal that it concerns is pending.
- **That the doubting of a deputy's results served only unseen wake-ups.** It also hid a flaw: at the exit of a cut call, a deputy that was held was expected to trap, as a process at home does, and nothing made it.
  Its EINTR then reached the body. `hidden_masks` failed so under `--shuffle 0`, in 17 of 286 runs on crowded cores, and in 0 of 510 once such a call was resumed.

## What went, and what stayed
Gone: the following of calls, the doubting of results, the review of terminals' reads, floods, three filters, the control buffers of resumed receipts, and the timeouts of rings.
`kept_file.rs` stayed, which we had hoped to delete. A write that was cut to save home's memory goes on by its descriptor's number, and six of those do not fit the home of `closed-in-write`.

## What is left
The first three have since been [mended](cause-bare-sigcont.md), and so has [the last](cause-unseen-senders.md).
- SIGCONT wakes every thread of a seized process, whatever its mask. Calls are resumed as after a move, but a shielded one returns what it has, or starts its timeout again, as it does natively after a stop.
- `/proc/PID/status` shows hidden signals as blocked, wherever it also shows the tracer.
- Signals for which the process has a signalfd are not hidden, or it would find them. A thread that does not block such a signal can still be woken by it.
- [`aimed-from-outside`](bugs/aimed-from-outside.md) has another cause, and no cure by a tracer alone.

## Costs
The stop at each write of a threaded process stays, since `killed-but-writes` needs it. It is now one stop and one read of `/proc/PID/status`, with no second stop at the exit and no look at the descriptor.
In a profile on a virtual machine, four fifths of the cores' time was idle: the keeper and the thread each wait for the other's core to wake. Of the keeper's own time, 30% woke the thread and 35% read the status.
`PTRACE_PEEKSIGINFO` would be cheaper, but misses a signal whose details found no room (`killed-at-signal-limit`).

Two things were tried, each by itself, on a busy machine (*lab*, seconds, three runs):

| | cores | without | with |
|---|---|---|---|
| the keeper answers `sigprocmask` in one stop: 5,000 threads in turn | 3 | 4.1 | 3.0 to 3.3, from 2,000 threads |
| the keeper spins for 150 µs after each stop: 20,000 lines | 3 | 4.6 to 4.9 | 2.8 to 3.3 |
| the same | 1 | 1.9 | 1.6 to 2.0 |
| the same: 2,000 threads in turn | 3 | 1.2 to 1.3 | 1.3 |
| the same | 1 | 0.6 to 0.7 | 1.3 to 1.4 |

The first was kept. The spin was not: it takes a core from the job, and doubles the time where there is none to spare. [cost-of-fixes.md](cost-of-fixes.md) has `make bench BENCH=at-home` beside 6ea925e.
