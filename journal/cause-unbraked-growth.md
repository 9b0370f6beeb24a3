# Nothing but a sample stopped a process that was growing

## The problem
A process that stores into memory which it reserved earlier makes no call. At home only the keeper's samples saw that, and on a host only the runner's looks. A core
fills huge pages at 10 GB/s or more, so a look that was 30 ms late let the kernel kill a process. Each earlier fix made the looks more frequent
([unseen-growth](bugs/unseen-growth.md), [late-growth](bugs/late-growth.md), [hungry-parents](bugs/hungry-parents.md)), and none could make them punctual.

Those cases fail only by bad luck. To stop the keeper or the runner for two seconds makes it certain: at `6ea925e`, `tests/cases/late-keeper` failed 2 runs of 2, and `late-runner` its one run.

## What was weighed
| way | why not, or outcome |
|---|---|
| A cgroup for the job with `memory.high` | A probe on Linux 6.1 showed that it brakes: three unwatched workers of 300 MB in 640 MB all lived. But cgroup v1 does not have it. On v2 a cgroup with processes can have no limited child, so the job would have to leave its session's or its service's. It would then escape that one's limits and filters, and outlive `systemctl stop`. Not built |
| On v1, a limit with `oom_kill_disable` | Only faults in user mode wait. A `read` into a fresh page fails with EFAULT, which is a wrong answer. Not built |
| A perf counter for each thread, which sends SIGSTOP every so many faults | [Tried earlier](bugs/unseen-growth.md): a fault is 4 kB or 2 MB, so it is either too coarse or up to 2.2 times slower. Each birth needs work |
| The tracepoint `rss_stat` with a filter | It misses copied pages, and slows every fault on the machine. Not built |
| **Two inherited perf events with a BPF program each** | Built. It needs no cgroup, so the job stays where its user put it, and v1 and v2 are alike |

## The brake
`crates/os/src/brake`. The keeper fits it to the job's first process, and a runner to its sandbox's. Threads and children inherit it. One program notes when a fault begins. The other charges
4 kB to a shared allowance, or 2 MB if the fault took 30 µs or more. When the allowance is gone, it sends SIGSTOP to the thread that has faulted.

- That thread is between two instructions of its own, so no call is woken.
- The tracer swallows the signal in one place, and keeps the thread. No other code that awaits a stop has to know of it.
- The stop brings the next look forward. After each look the allowance is half of the room that is left, and at least 2 MB. The thread is let go through a trap, at which a hold or a pause that
  the look has ordered takes effect.

So the brake decides nothing. It only makes sure that the scheduler and the runner decide in time, and it adds no guess to them.

`MAP_POPULATE` fills memory without such faults. So the filter at home now shows a populating `mmap` of any size, which is granted like a large one. Before, only those of 2 MB or more were.

**SIGSTOP discards a pending SIGCONT.** The keeper's brake has since got [another signal](bugs/brake-undoes-stop.md), and these repairs are gone. A SIGCONT makes every seized thread trap, even if it is blocked. At a trap the tracer looks for one, and the brake is off for the job for as long as that
stays pending. One that is sent during the very fault that uses up the allowance is discarded all the same. But its trap still comes, before the SIGSTOP is taken, and nothing else causes a trap that the tracer has not asked for.
So the tracer then sends it again (`a_sigcont_that_the_brake_discards_is_sent_again`). What is left is that this one names the keeper as its sender, and that it is lost if the keeper interrupts the thread during the same fault.

## Signals for a held process
On a full home, a held process runs only the handler of a repeated signal. One that left by a jump was held again after 2 MB, for each signal, and a hundred got it killed ([leaps-fill-home](bugs/leaps-fill-home.md)).
No brake can allow less than a page, so the signal has to wait: once a handler has grown like that, its signal stays pending until home has room. That is what a process sees that gets no CPU.
Other signals still come, and so do the first three requests to end. The stepping through `siglongjmp` that [jumps-fill-home](bugs/jumps-fill-home.md) added became needless, and is gone.

## Tests
`late-keeper`, `late-runner`, `unseen-growth`, `hungry-parents`, `leaps-fill-home` and `jumps-fill-home` in `tests/cases`, and the unit tests in `brake/mod.rs`.

A first `late-keeper` passed at `6ea925e`. Its workers waited with `usleep`, at which the filter stops them, so they waited for the keeper. They now wait in a `read`.

`placement::memory::processes_that_would_fill_their_home_at_once_take_turns` failed once with the brake: all three were held half grown, and none was killed. Its workload was then run 14 times with each version.
They took turns every time with the brake, and 13 times at `6ea925e`. In the other run the virtual machine was slow to supply fresh memory, 10 MB in 0.3 s, so the first worker's pace made its allocation count for little, and all three began.
That is the likely cause of the failure too. It lies in the guess of `pledge.rs`, which was left alone.

## Cost
Seconds in a lab of two one-core nodes of 2 GB, in three runs each, alternately. Other work was using the rest of the machine, so only the larger differences mean anything.

| | `6ea925e` | with the brake |
|---|---|---|
| home: 256,000 small faults | 0.74, 0.84, 0.96 | 0.93, 1.11, 1.04 |
| home: 2,000 huge faults | 1.30, 0.98, 1.46 | 0.96, 1.69, 1.28 |
| home: 500 forks | 0.21, 0.18, 0.14 | 0.20, 0.22, 0.18 |
| home: 500 threads | 0.24, 0.23, 0.19 | 0.24, 0.26, 0.21 |
| home: 50,000 round trips through two pipes | 2.40, 2.62, 2.34 | 2.67, 2.84, 2.62 |
| 20 times `roam run true` | 0.26, 0.32, 0.33 | 0.25, 0.40, 0.40 |
| away: 256,000 small faults | 0.97, 0.94, 1.06 | 0.92, 0.96, 1.18 |
| away: 500 forks | 1.48, 1.51, 1.71 | 1.41, 1.73, 1.67 |

So a fault costs up to 1 µs more, a switch between processes up to 3 µs, and a job's start up to 4 ms. Code that computes in memory which it has touched pays nothing.
Jobs with `--on` or `--shuffle`, and manual homes, hold nothing at home and have no brake there.

## What is left
- Memory that the kernel fills inside a call is not braked, since a signal could cut the call short: reads of less than 16 MB, and writes to a tmpfs. Large calls [are granted beforehand](bugs/filled-inside-call.md).
- Each job has its own allowance, so three that grow at once beside late keepers can still fill their home.
- A process loses the brake when it runs a set-uid program, and a kernel without BPF or perf events has none. Samples then do what they did before.
- The rules that make samples frequent (`HASTE_FOR_RESERVATIONS`, `OVERDRAWN_TICK`, `LOOKS_PER_FILL`) were kept for those gaps.

`tests/cases/late-keepers` shows what is still open: three jobs fill their home while their keepers stand still.
