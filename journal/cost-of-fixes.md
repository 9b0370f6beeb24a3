# What the fixes cost

Each bug's file gives the cost of its own fix. This one has what they cost together, beside `dc0dbba`.

## Whole jobs
`make bench BENCH="farm sweep pool threads --processes 192 --runs 1"`: six four-core nodes, 1 Gbit/s, 1 ms, and 192 processes of 2 s and 50 MB.
The two commits took turns on an otherwise idle machine with 32 cores, three times each. Every result was the native one, and 81 to 84% of the CPU time was spent away in every run.
The figures are efficiencies, in the order of the runs. Each run has a seed and a native reference of its own.

| workload | `dc0dbba` | `a00c126`: the worst bugs mended |
|---|---|---|
| farm | 0.976; 0.937; 0.909 | 0.961; 0.947; 0.976 |
| sweep | 0.982; 1.000; 0.908 | 0.978; 0.924; 0.905 |
| pool | 0.855; 0.939; 0.959 | 0.946; 0.919; 0.839 |
| threads | 0.932; 0.924; 0.883 | 0.894; 0.936; 0.916 |

The runs of one commit differ by up to 0.11, which would hide a cost of a few points. Sweep forwards 6% more calls, and threads 3% more.

The same comparison after the fixes to calls, placement, stalls and recovery:

| workload | `dc0dbba` | `9dfbfdc` |
|---|---|---|
| farm | 0.973; 0.957; 0.983 | 0.926; 0.994; 0.961 |
| sweep | 0.903; 0.897; 0.912 | 0.971; 0.944; 0.945 |
| pool | 0.885; 0.883; 0.870 | 0.807; 0.895; 0.818 |
| threads | 0.885; 0.904; 0.927 | 0.877; 0.911; 0.959 |

**The pool has probably lost some six points.** The cause has not been looked for. The others are within the spread of `dc0dbba`'s six runs.

And after the fixes to replays, clocks, mappings and held processes. The end of each run's output was cut off, so the share of CPU time spent away is not on record for these:

| workload | `dc0dbba` | `6286336` |
|---|---|---|
| farm | 0.952; 0.889; 0.869 | 1.003; 0.901; 0.991 |
| sweep | 1.005; 0.897; 1.036 | 0.959; 0.873; 0.916 |
| pool | 0.920; 0.938; 0.899 | 0.792; 0.818; 0.906 |
| threads | 0.871; 0.876; 0.889 | 0.951; 0.955; 0.849 |

The pool is lower again, by ten points in the median.

And after the fixes that stop each `brk` and move the stub's frame. Every result was the native one, and 81 to 84% of the CPU time was spent away:

| workload | `dc0dbba` | `fd4e770` |
|---|---|---|
| farm | 0.983; 0.988; 0.998 | 0.964; 0.962; 0.994 |
| sweep | 0.928; 1.031; 0.955 | 0.908; 0.934; 1.082 |
| pool | 0.878; 0.883; 0.781 | 0.874; 0.796; 0.863 |
| threads | 0.920; 0.915; 0.904 | 0.877; 0.968; 0.933 |

Over the last three comparisons, the pool's median is 0.88 at `dc0dbba` and 0.82 with the fixes, in nine runs each.

And after [the fixes since `6753109`](#the-fixes-from-6753109-to-8e8a01f). Every result was the native one, and 81 to 84% of the CPU time was spent away:

| workload | `dc0dbba` | `8e8a01f` | medians |
|---|---|---|---|
| farm | 0.996; 0.991; 0.942 | 0.977; 0.977; 0.909 | 0.991, 0.977 |
| sweep | 1.007; 0.964; 0.957 | 0.937; 0.951; 0.904 | 0.964, 0.937 |
| pool | 0.915; 0.784; 0.856 | 0.871; 0.881; 0.908 | 0.856, 0.881 |
| threads | 0.897; 0.919; 0.842 | 0.918; 0.912; 1.012 | 0.897, 0.918 |

Sweep may have lost three points: each of its runs is below each of `dc0dbba`'s here, though that commit's fifteen range from 0.897 to 1.036. The pool's loss did not show this time, and three runs cannot tell
whether it is gone. In the last run of `8e8a01f` the virtual machine's cores waited 8 s in all for the physical ones, against under 1 s in the others.

And after most of [the fixes since `8e8a01f`](#after-8e8a01f). Every result was the native one, and 81 to 84% of the CPU time was spent away:

| workload | `dc0dbba` | `e1801ff` | medians |
|---|---|---|---|
| farm | 0.941; 0.922; 0.956 | 0.958; 0.983; 0.954 | 0.941, 0.958 |
| sweep | 0.955; 0.955; 0.876 | 0.934; 0.957; 1.063 | 0.955, 0.957 |
| pool | 0.900; 0.910; 0.880 | 0.881; 0.915; 0.855 | 0.900, 0.881 |
| threads | 0.951; 0.885; 0.960 | 0.961; 0.922; 0.925 | 0.951, 0.925 |

No median is below the range of `dc0dbba`, and sweep's loss did not show again. Over the last two comparisons, the pool's median is 0.89 at `dc0dbba` and 0.88 with the fixes, in six runs each.
Sweep and threads forward 3% more calls.

## Single calls
| what | cost | for |
|---|---|---|
| a write to a pipe, socket or terminal by a threaded process at home | 60 to 130 µs more | [resized-window](bugs/resized-window.md) |
| opening a file to read it at home, in a job that has spread | 110 µs instead of 5 | [proc-cpu-time](bugs/proc-cpu-time.md) |
| a frequent call away, made outside the C library or by a static program | 24 to 76 µs instead of under one | [patched-code](bugs/patched-code.md) |
| a frequent call away that meets another thread's in the stub | 24 to 76 µs instead of under one | [tiny-stack](bugs/tiny-stack.md) |
| a `truncate` or `ftruncate` | two stops | [widely-regrown-map](bugs/widely-regrown-map.md) |
| any call of a process that had sandboxed itself before its job spread | some 70 µs more | [filtered-reader](bugs/filtered-reader.md) |
| under `--recover`, a `time()` in the first six ticks of a second | waits for the rest of them | [lagging-logged-time](bugs/lagging-logged-time.md) |
| a private `mmap` of 2 MB or more at home | a stop | [small-pieces-fill-home](bugs/small-pieces-fill-home.md) |
| at home, a `clone3`, a `signalfd`, a shared writable mapping of a file, a wait for an io_uring, a large `mremap` or `mprotect` | a stop | [untraced-clone3](bugs/untraced-clone3.md), [signalfd-cpu-time](bugs/signalfd-cpu-time.md), [mapped-both-ways](bugs/mapped-both-ways.md), [ring-wait](bugs/ring-wait.md), [late-sampled-growth](bugs/late-sampled-growth.md) |
| a `brk` at home | a stop: short commands take some 10% longer, and a loop of small `malloc`s 22% | [late-sampled-growth](bugs/late-sampled-growth.md) |
| a `read` at home | 45 ns more | the same |

## Availability
- Held processes' turns take up to a quarter of home's cores, and a large process waits 2 s or more for home's last memory.
- While a file server is mounted, each deputy has one more thread.
- A lost process that is larger than every remaining node [waits for a larger one](bugs/replay-too-large.md), and so does its parent.
- Guests go to the disk sooner for an owner who grows fast, sometimes without need. In one trial he kept 79 to 90% of his core meanwhile, against 91 to 96% before ([fast-owner](bugs/fast-owner.md)).
- On a home that its own job has largely filled, an allocation can [wait for 10 s](bugs/trusted-allocation-kills.md). A move to a host that has filled meanwhile [fails](bugs/crowded-arrival.md).
- Guests also go to the disk [to take turns with a sibling there](bugs/family-on-disk.md), and [after waiting 5 s for room at home](bugs/no-changing-places.md). Held processes' turns can [fill four fifths of home](bugs/large-growers-wait.md).
- A blocked write that has been [cut](bugs/blocked-writes-fill-home.md) crosses the link again.
- A confined job [cannot set the terminal's title or the clipboard](bugs/terminal-answer.md), or show links and pictures.
- A job that a power cut has killed has [an unknown status](bugs/long-job-status.md), and no longer 137.

## Protocol
The protocol's digest has changed, so a node with these fixes exchanges no work with one without. The upgrade waits for a node's jobs to end, as any such upgrade does.

## A threaded process at home
Microseconds for one call, in a lab node with three cores on a busy virtual machine: the range of four runs of 5,000 calls, with 2 and with 21 threads. A bare ptrace stop takes 60 µs there.
The descendants of such a process take one stop for each of these calls.

| call | at `a224000` | since | for |
|---|---|---|---|
| a small write to a file | 180 to 245 | 76 to 123 | [killed-but-writes](bugs/killed-but-writes.md#cost) |
| a small write to a pipe | 173 to 247 | 82 to 103 | the same |
| `pwrite` | 1 | 70 to 78 | [killed-but-renames](bugs/killed-but-renames.md) |
| `rename` | 2 | 65 to 94 | the same |
| `open` and `close` | 204 to 245 | 242 to 298 | [closed-in-read](bugs/closed-in-read.md) |

Two of those savings were inexact, and are undone. A write to a pipe [costs what it did at `a224000`](bugs/closed-as-write-wakes.md), and each other row [some 30 µs more than it shows](bugs/killed-at-signal-limit.md).

## The fixes from `6753109` to `8e8a01f`
These come on top of the costs above. The four workloads compute for the most part, and away from home, so they say little about them.

**Measured** by itself was one cost, on a busy machine: a small write of a threaded process at home took **205 µs instead of 0.4** ([killed-but-writes](bugs/killed-but-writes.md)). It has [since fallen to 110 µs for a file](#a-threaded-process-at-home).
**The rest were not timed for this list.** They are the larger ones that the bugs' files name, and a stop takes some 60 µs.

| what | cost | for |
|---|---|---|
| an open by a threaded process at home; its long and vectored reads, once it has had `/dev/urandom` or `/dev/zero` open; all its calls, if it has a filter of its own | two stops | [unwatched-calls](bugs/unwatched-calls.md) |
| its writes to a pipe or a socket | some seven more calls of the keeper's | [closed-in-write](bugs/closed-in-write.md) |
| making, renaming or removing a name, if home has an unusual writable FUSE mount | two stops, also away | [interrupted-mkdir](bugs/interrupted-mkdir.md) |
| a `recvmsg` at home, in a job that has spread | one or two stops | [passed-stat-file](bugs/passed-stat-file.md) |
| a vectored read at home, after an allocation of 16 MB or more | a stop | [vectored-read-kills](bugs/vectored-read-kills.md) |
| a wait, in a job with a subreaper | two stops | [adopted-zombie-time](bugs/adopted-zombie-time.md) |
| a read of 16 MB or more into fresh shared memory, away | a move home | [shared-growth-kills](bugs/shared-growth-kills.md) |
| a CPU timer, away | setting or reading it is a call to the runner | [timer-runs-ahead](bugs/timer-runs-ahead.md) |
| a runner's first transfer to each node | one more round trip | [knock-elsewhere](bugs/knock-elsewhere.md) |

Availability, apart from the guests on disk and the held processes' turns above:
- On a home that another job has filled, and with no host, a process of over 16 MB [waits for 60 s](bugs/packed-home-kills.md). One that waits to come home can be late for a signal or a lost child, and so can [a parent on a full home](bugs/hungry-parents.md).
- A process that fits neither its home nor a host, and whose siblings have no memory to give up, [is killed](bugs/full-beside-spinner.md) as it would be without roam. It used to wait.
- Transfers [need UDP between the two nodes](bugs/knock-elsewhere.md). One to a daemon that is down fails after 8 s, and no longer at once.
- A move [waits for a call that changes a name](bugs/interrupted-mkdir.md) on a home with such a FUSE mount, and is given up after 2 s.
- A replay that cannot be exact is [made up to some 40 times](bugs/replay-late-outcome.md#cost) instead of ten.
- A stop during a replay [waits for its host](bugs/stopped-replay.md#cost), for up to 5 s if that is silent.
- Of two confined jobs on one terminal, [only one at a time can change its modes](bugs/terminal-answer-left.md).
- The keeper [uses one more capability](bugs/limited-from-shell.md).

The protocol has changed again, so `8e8a01f` exchanges no work with `6753109`:
- [Claims and grants](bugs/packed-home-kills.md) have new fields, and so do [a call](bugs/silent-host-time.md), and [a replay's plan and progress](bugs/replay-slow-phase.md).
- [The timers in an image](bugs/timer-runs-ahead.md) have another form.
- [A packet has a new kind of watch](bugs/replay-stale-output.md). Under `--recover`, replies and their entries in the log also have the bytes that a call wrote without changing them.
- [A new datagram proves an address](bugs/knock-elsewhere.md). A node with another port than its peers cannot join those that run an earlier version.

## After `8e8a01f`
Of the comparisons of whole jobs, only the last has these fixes, and only those up to `e1801ff`. A confined shell [has no job control](bugs/stolen-keyboard.md) in a pipeline, beside a script's background command, or where `hidepid` hides processes.

At home, 50,000 lines from Java, node or a threaded Python [take 4 s or more](bugs/killed-but-writes.md#cost), against 0.2 to 0.5 s natively.
These further costs are as the bugs' files name them, and were not timed for this list:

| what | cost | for |
|---|---|---|
| a threaded process's write at home to a socket that lingers | the keeper starts a thread | [lingering-socket](bugs/lingering-socket.md) |
| a resumed write to a Unix socket that is shut down | ends up to 250 ms late | [shut-down-in-write](bugs/shut-down-in-write.md) |
| the first large call on a host that has no room for it, if the process would not fit home | one more round trip | [big-call-small-home](bugs/big-call-small-home.md) |
| a threaded process's close of a blocking pipe or socket at home, a Ctrl-C for a body with shared memory, a handler in a flood of ignored signals, a body's end | more reads under `/proc` | [closed-in-read](bugs/closed-in-read.md), [ctrl-c-behind-store](bugs/ctrl-c-behind-store.md), [mask-in-flood](bugs/mask-in-flood.md), [killed-zombie-time](bugs/killed-zombie-time.md) |
| a move that cuts a receipt in two | one more read of the process's memory | [short-name-buffer](bugs/short-name-buffer.md) |
| a request to end, for a process that is held for memory | the keeper reads two files every 2 ms, for up to 3 s | [slow-ctrl-c](bugs/slow-ctrl-c.md) |
| a signal for such a process, if its handler leaves by `siglongjmp` | up to 100 stops for each change of the mask | [jumps-fill-home](bugs/jumps-fill-home.md) |

- A replay of a race with an older thread [takes up to eight more tries](bugs/replay-hidden-race.md#cost).
- A process with many threads that all have signals coming [can take longer to halt](bugs/late-unblocked-signal.md).
- Hashing a large file [yields to the same user's other keepers](bugs/starved-keeper.md), so a move or an `mmap` that needs it can be later.
- On a home with many jobs, [two slow hosts delay a third sooner](bugs/slow-calls-of-many-jobs.md).
- A return for which other jobs can make no room [no longer waits for ever](bugs/return-waits-in-vain.md), so on a home without swap the kernel may kill a process.
- Protocol: [a grant](bugs/slow-calls-of-many-jobs.md) has a new field. With the changes below, nodes exchange no work with `8e8a01f` or `a224000`.

For memory and placement:
- A process that is held on a full home [does not act on a fourth request to end in a row](bugs/requests-fill-home.md#cost) until there is room, if its handler only sets a flag. Nor does it run [what follows a repeated `siglongjmp`](bugs/jumps-fill-home.md#cost).
  Its other threads act on a request [up to 0.5 s late](bugs/growing-sibling.md#cost).
- A call of over 16 MB [brings its process home](bugs/big-call-kills.md#cost) from a host that has less than three times that free.
- A job whose cores at home use up its share [can lose its last core on a host](bugs/unequal-shares.md).
- Protocol: a runner's terms and [a replay's plan and progress](bugs/replay-hidden-race.md#cost) have new fields, and [a call has a new outcome](bugs/big-call-small-home.md#cost).

For Ctrl-C and cut receipts:
- Only a body that maps named semaphores [has its Ctrl-C delayed](bugs/ctrl-c-behind-store.md#cost), so a handler finds one at another kind of lock more often than natively. That delay also [lasts until it has computed for 2 ms](bugs/ctrl-c-hangs-pool.md#the-rest-of-those-hangs), within the same bound of 1.1 s.
- The rest of a `recvmsg` without a control buffer [borrows 72 bytes of the stack](bugs/resumed-receipt-header.md#cost), and asking one security module for a label [is a trip home](bugs/label-size.md).
- Protocol: the answer to a ping has a new field.

A move [can fail](bugs/move-before-verdict.md) in the first half second after its destination is back from a fault of 4 s or more.
After a loss, [a starved parent comes before other programs](bugs/starved-keeper.md#cost) for up to 4 s, also before its host's owner. The protocol has the new order `Reaping` for that.

### Links with a long round trip
At most 1 MB [may wait unread on a link](bugs/flooded-link.md). That costs nothing on a local network, and much on a distant one. These are single runs in the lab, with `--link 1gbit` and `--delay`, of 64 MB each: at a224000, and then with the limit.

| round trip | writes of 32 MB, MB/s | reads of 32 MB, MB/s | a file through the cache, MB/s | a mapped file, MB/s | a move, ms |
|---|---|---|---|---|---|
| no delay | 82, 79 | 80, 80 | 114, 113 | 108, 106 | 661, 648 |
| 2 ms | 83, 85 | 82, 79 | 111, 111 | 106, 106 | 665, 667 |
| 10 ms | 78, **41** | 76, **48** | 84, **57** | 73, **55** | 800, 808 |
| 30 ms | 60, **16** | 62, **19** | 32, **20** | 28, **20** | 1,379, 1,351 |

For resumed calls and CPU time:

| what | cost | for |
|---|---|---|
| `tcdrain` at home; any other `ioctl` | one or two stops; a few instructions of the filter | [drained-terminal](bugs/drained-terminal.md) |
| `close_range`, beside an unusual writable FUSE mount | two stops | [interruptible-range](bugs/interruptible-range.md) |
| each call of a process that took on a filter and then got a pidfd, and of its descendants | some 70 µs | [filtered-pidfd-wait](bugs/filtered-pidfd-wait.md) |
| a threaded process's close, sync or change of a name, beside such a mount | one to three more stops | [interruptible-among-threads](bugs/interruptible-among-threads.md) |
| a timed wait for an io_uring | two more reads of its memory | [ring-timeout](bugs/ring-timeout.md) |
| `getrandom` in a body with patched calls or a stale mapping | some twenty instructions of a filter | [random-into-stale](bugs/random-into-stale.md) |

The protocol has changed too: [a body's last word](bugs/killed-zombie-time.md) has its first thread's usage.
On a home with a writable FUSE mount, [each exec takes one more stop](bugs/interruptible-exec.md#cost). That changes a filter, and with it the protocol's digest. In a job with a subreaper, [a few more processes with a seccomp filter are followed](bugs/filtered-parent-time.md#cost).

## From `6ea925e` to `94384eb`
On a quiet virtual machine with 32 cores (AMD EPYC, Linux 6.18). The benchmark of `94384eb` drove both binaries in turn, three times, and the new one went first in the second round.
The commits after `94384eb` are not in these figures.

### The four workloads
`make bench BENCH="farm sweep pool threads --processes 96 --runs 1 --binary OLD --binary NEW"`: six four-core nodes, 1 Gbit/s, 1 ms, and 96 processes of 2 s and 50 MB.
In each round both binaries had the same seed and the same native run. Every result was the native one, and 80 to 85% of the CPU time was spent away.
The jobs are half as long as those above, so the start weighs more, and the two sets of efficiencies cannot be compared.

| workload | seed | native, s | `6ea925e`: efficiency | s | calls forwarded | home sent, MB | `94384eb`: efficiency | s | calls forwarded | home sent, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| farm | 1856237065 | 9.56 | 0.879 | 10.87 | 160 | 91 | 0.947 | 10.09 | 162 | 100 |
| farm | 1468803489 | 9.88 | 0.946 | 10.45 | 162 | 90 | 0.909 | 10.87 | 160 | 70 |
| farm | 973868079 | 9.96 | 0.890 | 11.19 | 162 | 90 | 0.872 | 11.42 | 160 | 100 |
| sweep | 965987394 | 14.43 | 0.990 | 14.57 | 1,766 | 156 | 0.975 | 14.80 | 1,690 | 6 |
| sweep | 297830655 | 11.69 | 0.851 | 13.72 | 1,672 | 6 | 0.848 | 13.78 | 1,738 | 42 |
| sweep | 1778363406 | 18.75 | 0.920 | 20.38 | 1,760 | 6 | 0.908 | 20.66 | 1,694 | 29 |
| pool | 1223883627 | 9.63 | 0.769 | 12.53 | 1,395 | 164 | 0.752 | 12.81 | 1,692 | 265 |
| pool | 2050620968 | 11.26 | 0.854 | 13.19 | 1,420 | 178 | 0.850 | 13.24 | 1,618 | 202 |
| pool | 1395182694 | 11.86 | 0.833 | 14.24 | 1,360 | 171 | 0.800 | 14.83 | 1,707 | 216 |
| threads | 107966098 | 9.36 | 0.899 | 10.41 | 2,930 | 38 | 0.855 | 10.95 | 2,937 | 19 |
| threads | 566542773 | 9.71 | 0.855 | 11.36 | 2,967 | 11 | 0.861 | 11.28 | 2,937 | 16 |
| threads | 2061677766 | 10.12 | 0.896 | 11.29 | 2,953 | 6 | 0.856 | 11.82 | 2,907 | 34 |

The medians went from 0.890 to 0.909 for farm, 0.920 to 0.908 for sweep, 0.833 to 0.800 for pool, and 0.896 to 0.856 for threads. None is below the old range, though that of threads is at its lower end.
**But the new binary was the slower one in ten pairs of twelve**, so a loss of one or two points is likely, and of four for threads possible. In every pair the pool forwarded more calls (14 to 26%), and its home sent more.
The causes have not been looked for.

### Programs that stay at home
`make bench BENCH="at-home --runs 1 --binary OLD --binary NEW"`, on a home with four cores. Seconds, in the order of the rounds. Each run followed a native one, and had its output.

| program | `6ea925e` | natively | `94384eb` | natively |
|---|---|---|---|---|
| Python with a thread prints 50,000 lines | 7.27; 7.50; 7.82 | 0.14; 0.13; 0.13 | 6.92; 6.64; 6.99 | 0.12; 0.13; 0.14 |
| `Pool.map` of 15,000 empty tasks | 5.25; 5.58; 5.53 | 0.98; 1.17; 1.27 | 3.41; 3.17; 3.43 | 1.15; 1.01; 1.09 |
| Python runs 1,000 commands | 1.66; 1.81; 1.90 | 0.98; 1.09; 1.00 | 1.91; 2.23; 1.96 | 0.98; 1.04; 0.98 |
| bash runs 1,000 commands | 2.02; 2.29; 2.08 | 1.19; 1.23; 1.26 | 2.25; 2.29; 2.15 | 1.17; 1.19; 1.13 |
| bash reads 50,000 lines | 0.28; 0.32; 0.36 | 0.29; 0.28; 0.25 | 0.28; 0.29; 0.29 | 0.25; 0.28; 0.25 |
| 5,000 threads in turn | 1.37; 1.57; 1.47 | 0.27; 0.32; 0.28 | 3.38; 3.60; 3.47 | 0.26; 0.27; 0.25 |

**Starting and ending a thread takes 2.4 times as long as it did**: 0.69 ms instead of 0.29. The keeper now [answers `sigprocmask`](cause-vain-wakes.md#costs), which is the likely cause. Python's commands take some 8% longer.
The empty tasks take 38% less time, and the printing 8% less, which is still over 50 times its native time.

### A program that reads its CPU time
`make bench BENCH="cpu-time --runs 1"`, with `ROAM_BIN` naming each binary. Multiples of the native time. The part ends with an error for `6ea925e`, which has no `--patch-libc`.

| | `6ea925e` | `94384eb` |
|---|---|---|
| at home | 1.01; 1.02; 1.01 | 1.01; 1.02; 1.01 |
| away | 1.05; 1.04; 1.05 | **4.15; 4.04; 4.12** |
| away, `--patch-libc` | | 1.05; 1.04; 1.03 |

That is the cost of [leaving the C library unpatched by default](cause-readable-patches.md). The runs there, on a busy machine, had put it at 3.39.
