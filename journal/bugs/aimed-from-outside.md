# A signal for one thread goes to the first, if its sender is outside the job

**Mended:** see [its cause](../cause-unseen-senders.md). What follows is from before that.

## How it shows
`kill` with a thread's ID, made outside the job, runs the handler on the first thread. Natively that thread runs it.

## Cause
A traced process's first thread is often in a stop, and Linux then gives a signal for the process to another thread. The keeper [passes such a signal on](main-thread-signal.md) to the first.
A signal that was aimed at the other thread has the same details, and the keeper [tells the two apart](aimed-signals.md) only by having seen the sender's call.

## Why it is not mended
**While the first thread is in a stop, the two signals are the same.** Both go to the process's queue, wake the other thread, and have the same details. A bare tracer that kept the first thread stopped
saw the same thread stop with the same 128 bytes of `siginfo_t` for `kill(pid)` and for `kill(tid)`, in 100 of 100 pairs. One has to go to the first thread and the other must not, so no tracer can be right about both.
Only the kernel's tracepoints show the sender's call, and those would have the keeper watch every signal on the machine.

**At other times the keeper could tell, if it knew when the signal was sent.** Two forms of that were written and run. Each left a signal with the thread that took it, unless the first thread was in a stop,
or a signal had been queued or in hand just before the keeper last resumed a thread. The second form also required the taker to have been woken from a sleep, since a thread that leaves a stop takes whatever is pending.

Both pass the case. But a `kill(pid)` can come between the keeper's look and its resuming of the first thread, and is then taken for an aimed one. These are the signals to a process that ran their handler on the wrong thread:

| the process | natively, and as roam is | first form | second form |
|---|---|---|---|
| its first thread sleeps, and the other keeps writing | 0 of 10,000 | 2,423 of 10,000 | 0 of 10,000 |
| its first thread writes and sleeps in turn, and the sender's delays are random | 0 of 30,000 | not run | 112 of 30,000 |

A look after the resuming would not close that gap, since an aimed signal can come before it, and the case sends its own just then. A signal for the process that goes astray hangs an ordinary Python program,
whereas few programs rely on `kill` with a thread's ID from outside. So neither form was kept.

## Test
`tests/cases/aimed-from-outside`, which is expected to fail.

## Second reading
By reading. **It holds for a tracer**: the two signals leave the same state, so no rule can part them.

**It is not impossible**, since the keeper now loads BPF programs. The tracepoint `signal_generate` is given the thread that the sender named, before `kill` returns. A program there could note that thread for the keeper, for the job's processes alone.
It would run once for each keeper at every signal on the machine, and its notes would have to follow the kernel's merging of signals. That was not built, so this is an open wrong answer with a likely cure.
