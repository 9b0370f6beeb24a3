# Shared memory

Semaphores have since become cheaper: see [pool-trips](pool-trips.md).

## The problem
`multiprocessing.Pool` keeps its locks in shared mappings, and a JVM its performance counters. The first keeper left
every process with such a mapping at home, so neither ever computed away. The other users of a page may be native
processes that roam knows nothing of. They cannot be made to fault, so the page cannot be lent out: it stays at home,
and each access has to go to it.

## What was chosen
1. The deputy keeps the real mapping. The body maps an empty, sealed file there, with the program's real protection.
2. An access raises SIGBUS. The runner decodes the instruction and sends home only its memory operation.
3. The deputy thread takes it from its mailbox like a call, so it is let in once, withdrawn by signals and moves, and
   held back by job control, all by the code that does so for calls.
4. The body finishes the instruction by running it once on a copy of the bytes that home found.

Every store and every locked instruction within one word is `(word & keep ^ flip) + add` on some of its bits, perhaps
under a condition. So the stub has one compare-and-exchange loop of twenty instructions, and the host sends it numbers.
Wider accesses and `rep movs` and `rep stos` are a `process_vm_readv` or `process_vm_writev` by the deputy on itself. Futex calls, `msync` and
plain buffers go to the deputy with the pointer unchanged. Locks that inherit priority need nothing more, since the
deputy thread has the ID that the lock names.

## Options that were weighed
None of these was built here, so they have reasons and no figures.

| option | why not |
|---|---|
| `PROT_NONE` in the body | `mprotect` runs unseen, and would open the stand-in. A real SIGSEGV could not be told from an access. |
| Step the guest's instruction in the deputy | Two ptrace stops and the vector state for each access. The SIGTRAP resets a blocked handler. Any other operand, such as the stack, is not there. |
| The keeper maps the object itself | Saves waking the deputy. But its open shows in inotify, leases and seals, a truncation raises SIGBUS in the keeper, and a slow disk would stall the whole job and its lease. |
| Read, run, then compare-and-exchange from the host | One mechanism for everything, but two trips for a `lock add`, which a busy native rival would starve. |
| Emulate the instructions | Thousands of forms with their flags. Only plain `mov` and `movzx` are, which saves them a step. |
| Answer loads from the last value seen | By count it would spare about half of a pool's trips. But a thread can read the clock between two loads without a stop, and could then tell. |

## What it costs
*Lab*, unshaped link, microseconds: the least of 900 and the least of three medians of 300. Other work kept the machine's
load near 100 on 32 cores, so only the ratios mean much.

| | trips | least | median |
|---|---|---|---|
| a forwarded `fcntl` | 1 | 161 | 300 |
| load | 1 | 141 | 189 |
| store | 1 | 145 | 171 |
| `lock xadd` | 1 | 228 | 273 |
| `sem_wait` and `sem_post` | 5 | 834 | 1,184 |
| `memcpy` of 64 KiB | 2 | 621 | 1,029 |

An access costs about what a call does. A `Pool` of two workers, with its parent away too, makes 23 trips a task, pipes
included (3,812 for 100 tasks and 8,422 for 300). That is some milliseconds: nothing beside a task of a second, and too
much for a task of a millisecond. With numpy tasks of a quarter of a second, 11.28 of `Pool`'s 11.34 CPU seconds were spent away,
and 11.42 of `ProcessPoolExecutor`'s 11.49, in one move each.

## Who goes home
A process earns an access for every 250 µs that it computes, about what one costs, and may run 4,000 into debt. Counting
CPU time rather than trips a second gives the same verdict on a slow link as on a fast one. It also ends a
compare-and-exchange loop that a native rival always wins.

Pinning a heavy user until its next `exec` would be wrong for Java, which is heavy only while it loads classes. So the
first stay is half a second, and each further one is eight times as long, up to ten minutes. A Java program of 11.2 CPU
seconds came home once, and spent 10.5 of them away. A process that is always heavy tries to leave ten times in its first
hour, and after the first time is given up on in 1,000 accesses.

The same stays follow an instruction that is not understood (gathers, `cmpxchg16b`, `rep cmps`, shifts, jumps, a change
that straddles two words), a fault, and the taking of a robust lock. The kernel frees a dead thread's robust locks from a
list in its private memory, which a deputy lacks. The C library names the lock in that list before it takes it, so the
runner sees it coming, and nobody leaves while holding one.

## What was overlooked at first
- **Slow trips looked like good behaviour.** A stay was at first shortened again once the process had been away for
  long. On a loaded machine 4,000 accesses took that long, and five workers in CPython's tests made 15 or 16 moves each.
  Now only CPU time counts, less 2 ms for each move: under `--shuffle 100` the same workers were charged 1.6 ms a move,
  which paid for most of their accesses.
- **Private futex calls on shared pages.** A mutex that is not process-shared may still lie in a shared mapping. Its
  waits run in the body unseen, and would have got `EFAULT`. A body with stand-ins now wears a second filter that stops
  them by address, and with them the few other native calls that take pointers. Filters cannot be taken off, so after
  `munmap` a futex at the same address still costs a stop, until the next move.
- **Read-only tables.** The readers of a file mapped shared and read-only, as by `numpy.load(mmap_mode="r")`, were heavy
  users. Such a file is now copied if the kernel would grant a read lease on it, which proves that nobody has it open or
  mapped for writing. Each later `open` repeats the probe, and a writer brings the readers home before they can hear from
  it. The lease is held between two system calls only, in which a writer's non-blocking `open` would fail.
- **The deputy's protection** lags behind an `mprotect` in the body. The stand-in's file offset records it, so that the
  kernel keeps track through splits and forks, and an access that the deputy could not make goes home.
- **`shmat`, `shmdt` and `mremap`** are rare, and are made at home. The process leaves again at once.

## A test that depended on the speed of an access
`a_heavy_user_goes_home_with_its_reason_and_is_not_bounced` failed twice on a loaded machine. Its program has 0.65 s of work, and `--shuffle 50` puts it at home for a third of its stays.
At about 1 ms an access it finished in those stays, after 4,084 and 4,236 accesses away. Less what it had earned, that is under the 4,000 that send a process home, so roam had done right.
The program now takes turns until the test has seen it come home, and then as many as before. The limits and the checks are unchanged.
A second reader found its later changes as strict: `SA_RESTART` only keeps the test's own signal from failing `sem_wait`, and the 32-bit counter is compared in all its bits, beside the 64-bit one.

## Marked cases for what is left
`tests/cases/sharers-slower` shows four SQLite writers that take over twice as long once some leave.
