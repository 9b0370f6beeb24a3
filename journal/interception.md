# Catching a body's calls

## The problem
A body must make no call that reaches its host, for any binary, static ones and raw `syscall` instructions included. And a
thread that is blocked in a forwarded call must still be open to a signal, a stop or a move.

## The options
One call, answered on the spot, on a busy 32-core VM. The second column has both sides on one core, as on a lab node.

| way | any core | one core |
|---|---|---|
| native | 0.21 µs | 0.19 µs |
| allowed by a filter | 0.23 µs | 0.22 µs |
| SIGSYS handler in the process | 2.6 µs | 2.3 µs |
| user notification with `SYNC_WAKE_UP` | 9.4 µs | 7.1 µs |
| user notification without it | 62 µs | 7.3 µs |
| ptrace stop | 16 µs | 11 µs |

The handler is the fastest, but it lives in the guest's memory and needs a stack there, and a forwarded call costs a round
trip of 90 µs anyway. We chose notification for the common path, and ptrace for whatever needs registers.

## What made it simple
- **One way in.** We first meant to sort calls in the filter into notified and traced ones. It is less code to notify all,
  and to turn a notification into a ptrace stop when needed: interrupt the thread, then answer `ERESTARTNOINTR`.
- **The body has no signal state.** The plan was to mirror handlers and masks into the body. Then every trapped `rdtsc`
  would reset a blocked SIGSEGV handler, and two threads could race a `sigaction` against a delivery. Instead the body has two
  carrier signals, with and without `SA_ONSTACK`. The kernel pushes a frame for one, and the runner corrects four fields.
  The price: `sigprocmask` and `sigreturn` are round trips.
- **Injected calls end in a seccomp stop**, not in a breakpoint, so no signal is involved. A list of calls costs one stop.
- **No exempt call site.** A guest can jump to the stub, so the stub gets only calls that are harmless in an empty sandbox.

## What it costs in the end
Best of five, in a lab with one core a node, while the machine was overloaded:

| call | native | away |
|---|---|---|
| answered by the runner (`clock_gettime` as a raw call) | 0.2 µs | 25 µs |
| trapped `rdtsc` | 0.01 µs | 37 µs |
| forwarded (`getppid`) | 0.2 µs | 123 µs |

**A wrong guess:** we expected 7 µs for a call that the runner answers. The probe blocks in the receive itself; the runner
waits in `epoll`, polls, receives, wakes a task and writes to the body. With several callers on a host of several cores, `SYNC_WAKE_UP` does harm: see [lending](file-cache.md).

## What went wrong
- The first injected call in a new sandbox failed with EFAULT. At the exec stop the kernel has yet to write the call's
  result, and it wrote 0 over the number that we had put in `rax`. Registers are now set only at traps and seccomp stops.
- A thread that is resumed from a seccomp stop reports leaving the call that it skipped, so counting two stops for one
  call is wrong.
