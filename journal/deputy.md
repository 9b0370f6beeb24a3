# The deputy

## The problem
The process that stays at home must make calls for its body while `ps`, `lsof`, `kill` and `wait` see it as before. So it
may have no descriptor of roam's, it must sleep in a way that takes signals, and it should cost next to no memory.

## How it gets its calls
| option | forwarded 64-byte write, three alternating runs | bare TCP round trip beside it |
|---|---|---|
| ptrace: interrupt, set the registers, run to a stop (commit 336d9db) | 287, 304, 277 µs | 88, 101, 97 µs |
| a mailbox in shared memory, and a futex each way | 247, 219, 220 µs | 95, 83, 93 µs |

Lab, one core a node, unshaped links. The ptrace variant was built only for calls that do not block, which flatters it. It
needs no shared memory and no doorbell thread, but each stop is collected by a `waitid` that walks all the job's threads, so
it would get worse with 2,000 deputies. We kept the mailbox, at 0.77 of the time.

The mailboxes need no descriptor, so a process whose table is full can still leave and come back. They were first a System V
segment; [mailboxes.md](mailboxes.md) says why each deputy now has anonymous memory instead.

## What stays in it
A Python process of 200 MB leaves a deputy with 40 kB resident and 52 kB of page tables.

**Its files stay mapped**, with their pages dropped. The alternative was to unmap them and hand the deputy descriptors when
it returns, which fails when its table is full, and a return must never fail. So a body's `mmap` of a file is first made by
the deputy, at the same address. That costs a round trip for each mapping, and gives the real errors and a true `lsof`.

**All signal state stays.** Nothing about handlers, masks, queues or wall timers is ever captured. When a signal arrives,
the keeper lets the kernel deliver it, and traps before the handler's first instruction. The deputy thread poses as being in
a restartable call and has a signal stack of its own, so the frame shows `SA_RESTART` and `SA_ONSTACK` without a further call.

## Hiding interruptions
We expected the kernel's restart codes to be enough. They are not: `epoll_wait` keeps no deadline, a pipe write returns
short, and the deadline of `nanosleep` is where nobody can read it. The keeper has to know when such a call began, so the job
wears a filter that shows it calls with a relative timeout. That filter is why a job without privileges loses set-uid execs.

Deputy threads wear the same filter and go through the same code. What is left of an interrupted call therefore never
travels: the body just makes the call again, and the keeper shortens it.

Winding a thread back is not enough either. A handler that runs just before `pause` is entered again leaves it asleep for
ever. So signals stay blocked until the thread is inside the call.

## What went wrong
- `recv` with `MSG_WAITALL`, moved half way, returned the right count and wrong bytes: the first half was in the other side's
  buffer. What a read has received now goes with the remainder.
- A socket's own timeout starts afresh with each go, so a stream of ignored signals made it endless. The keeper now keeps that
  deadline itself. For a call made natively it knows only when the call was first interrupted, so that timeout can be late.
- `setitimer` adds a tick to a CPU timer. Set anew at each move, the timer grew.
- A write to a privately mapped file shows in its untouched pages, but not in a copy. The keeper watches such files, and
  brings the process home before it can learn of the write in any other way.
