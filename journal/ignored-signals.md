# How tracing leaked into threaded programs

Most of these repairs have since been [replaced by masks](cause-vain-wakes.md).

## The problem
Programs from outside found it, under plain `roam run` and with no move at all. In one, four threads each started a child and napped
in `epoll_wait`: 11% of the waits failed with EINTR, though no signal had a handler. In another, `sigwait` failed with errno 514, a number
that is private to the kernel. Our own tests of ignored signals had one thread, and passed.

The kernel drops an ignored signal as it is sent, unless the process is traced, because the tracer may want to see it. So the signal is
queued and one thread is woken. We had relied on that thread then stopping for the signal, and hid the wake-up at that stop. But a signal
for the process is taken by whichever thread looks first, and a thread looks whenever it changes its mask, forks, or leaves a ptrace stop.
The woken thread then finds nothing, and returns to the program **without any stop**. What the program sees depends on the call:

| the call returns | examples | the program sees |
|---|---|---|
| a restart code | `read`, `ppoll`, `wait4` | nothing |
| `ERESTART_RESTARTBLOCK` | `poll`, `nanosleep`, timed futex waits | a time left that it should not get; and it cannot be moved while in `restart_syscall` |
| EINTR | `epoll_wait`, `sigtimedwait`, `semop`, any call on a socket with a timeout | EINTR |
| a short count | large writes to pipes and sockets, `MSG_WAITALL`, `sendmmsg`, `/dev/urandom` | a short count |
| a short count, and 512 as the socket's error | `recvmmsg` | errno 512, from its next call |

The 514 was our own. We had met the race once, in calls that were already being resumed, and turned their EINTR into `ERESTARTNOHAND` for the
kernel to restart. The kernel looks at that code only if the thread still has its signal flag set, and `sigtimedwait` clears it.

## The options
| option | verdict |
|---|---|
| repair at the stop of the thread that took the signal | too late: the woken one is running the program by then |
| keep ignored signals blocked in all threads | the mask is visible, so every `sigprocmask`, `sigreturn` and `sigaction` would need a stop |
| stop every call of a threaded process | each futex call would cost two stops |
| have the filter stop every large write | it cannot tell a pipe from a file, so `cp` and `dd` would pay |
| add a filter when the first thread starts | children inherit it for good, also through `exec` |
| **see the end of each call that is at risk** | chosen, in three ways |

1. **Waits that can be told by their arguments** stop in the job's filter, and in a threaded process they stop at their exit too.
2. **A deputy's results** all pass through the keeper. A handler would have had the call answered at the signal's stop, so an EINTR or a short count in
   the mailbox has no handler behind it. The keeper stops the thread and puts it back at the call's exit. This costs nothing until it happens.
3. **Transfers and sockets at home** cannot be told by their arguments. Each thread's next 256 calls are traced after a fork, a child's death or an ignored
   signal. The keeper itself causes SIGCHLD, by reaping, so it interrupts the parent's threads just before. That left the first signal from elsewhere after a
   quiet spell, so a threaded process now has [a further filter](bugs/resized-window.md) after all.

**At the exit stop** the keeper cannot know whether a signal will be there to take: looking in `/proc` is the same race again. Resuming the call at once starves the
signal, and an interrupt traps before the signal is taken. So the thread is wound back to the call and resumed. If its next stop is the call's entry, there
was no signal, and the call goes on with what is left. At any other stop it gets its old registers back, and the kernel decides as it always did.

The price is in waits at home. On a busy machine, an `epoll_wait` that returns at once took these times:

| timeout | native | before | then, one thread | then, several |
|---|---|---|---|---|
| zero | 0.3 µs | 0.3 µs | 0.3 µs | 0.3 µs |
| some | 0.3 µs | 85 µs | 90 µs | 130 µs |
| none | 0.3 µs | 0.3 µs | 90 µs | 160 µs |

**The last row is dear**, since it is every event loop's path. 3ff3547 moved `epoll_wait` with no timeout from the first way to the third, which took it from
58 and 135 µs back to 0.3 µs. With one thread that loses nothing, since the woken thread itself stops for the signal. With several, the first ignored signal after a
quiet spell could give EINTR again. That is a wrong answer for the sake of speed, so the stop is back. A second filter from a process's first thread on would
be exact and spare programs with one thread, though not Node, Go and Java. It has not been built.

## The other leaks
- **A flood.** The kernel rearms a periodic timer when its signal is taken, so a fast one with an ignored signal had fired again before the keeper
  could resume the thread, and no instruction ever ran. If an ignored signal is pending again at its own stop 16 times, threads now run with it blocked, and are traced so that
  it is unblocked for each call that would see the mask. Once was too few: `random_calls` had a blocked SIGURG in both queues, and a handler
  then saw it in its mask. Sending the process home, as for a storm of handled signals, is no cure: it starved there too.
- **A fatal signal is not instant.** Natively `kill` ends every thread before it returns. Traced, the others ran on until one had been through its stop:
  in 98 of 100 runs, a thread that killed its own process went on to `_exit(1)`, and in 95 of 100 a killed child still answered its parent. The killer now waits
  at the exit of `kill`. Sending SIGKILL instead would have changed the status.
- **Empty core files**, in 111 of 1,500 aborts under `--shuffle 20`. We guessed that the deputy was dumping, and the log showed that these processes had never left.
  The keeper had interrupted them for a move. Some kernels give up a dump when the thread's signal flag is set, and `PTRACE_INTERRUPT` sets it.
- **`times` lost a tick**, because ticks at home and ticks away were each rounded down. We had patched that with a floor for a process's own time, and forgotten
  its children's. The thread is now made to ask `getrusage`, and the sum is rounded once.
- **Call number -1** is how the kernel marks a thread that is in no call, so it never restarts one. Both filters now let negative numbers through to their ENOSYS.
- **The kernel's own restart** steps a thread back but leaves the call's number in `orig_rax`. A stop just then would take a restarted `write`, with 1 in `rax`, for one
  that had written a byte. We found this by reading, and have not seen it happen.
- **A pidfd is readable before the child can be reaped**, since a traced zombie goes to its tracer first. A `waitid` on a pidfd now stops, and the keeper collects
  that child before it goes on. Stopping `waitpid` with `WNOHANG` too would cure the rest, but costs some 60 µs a call. Python's `multiprocessing` polls every
  child at each start, which for 1,000 workers would come to half a minute. So [only a process that has had a pidfd](bugs/pidfd-waitpid.md) stops there.
- **A birth that is never reported.** The log's "a thread ran into the stub's end" was a child that roam had made, for a deputy or a snapshot, just as the program killed
  the parent. A second later it was adopted as the program's, and ran on in the stub. No answer was wrong, but it held the dead process's pipes and locks until then.
  Such a child now finds its maker's ID in a register, and is killed as soon as that thread has died. The program written to show this, `kill_forkers`, found a worse
  case: a child that had passed to a subreaper in the job stayed stopped for ever, since we took a parent that still existed to be busy. That parent is now parked once, after
  which it has no birth left to report (`home/src/process/strays.rs`).

## What we took from it
Each leak was in a case that the tests had with one thread only. `random_threads` now has up to five, with children, under a rain of ignored and handled signals. Its
steps have outcomes that do not depend on the schedule, so transcripts can be compared. The code from before these changes fails its first sequence.
New seeds also showed that a `nanosleep` whose time lies in a `PROT_NONE` page slept instead of failing: the keeper had begun to read memory through `/proc`,
which ignores that protection, and so took the EFAULT for an interruption's.
The hard part was to keep the native run quiet: even untraced, an ignored signal wakes some other thread if the one that it was sent to blocks it, as `pthread_create`
and `posix_spawn` do for a moment.
