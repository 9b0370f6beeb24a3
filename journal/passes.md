# Mixed calls from hosts with eight callers each

## The problem
2,000 processes at 5,000 mixed calls a second send home 200,000 appends a second, about one to a message. The published rate came from 83 callers on a host, which did nothing but append.
`make bench BENCH=mixed` makes the whole mix. Unless they say otherwise, figures here are from a lab on five cores of a busy virtual machine, at an eighth of the size: a one-core home, 31 hosts and 248 processes. The target is then 1.25 million.

## What was found
**We had guessed that the cost was in the link threads.** It was not: at 6ea925e none of these appends took the direct path. The position of a cached file goes home before each call,
that message went to the tracing thread, and the call had to follow it there, and on to the deputy. A trace of two callers showed all 46 writes there.

| change | what it does |
|---|---|
| positions on the link thread (`calls/inputs.rs`) | it keeps a duplicate of the input while the slots are lent, so a position costs one `lseek` |
| passes (`link/pass.rs`) | one wake of each writer, one wake back, one stamp and one look for changes for all links that were ready |
| up to eight link threads, not four | no effect on a one-core home |

Not sending positions before a write was rejected: `/proc/PID/fdinfo` is promised to be right at each call home.

| three runs each, in turns | million calls a second, at best | µs of home for an append, then | share of that at four times the target's load |
|---|---|---|---|
| 6ea925e | 0.59, 0.50, 0.56 | 83, 98, 87 | 1.00, 0.97, 0.84 |
| f5ef7da | 1.44, 1.26, 1.04 | 33, 36, 44 | 0.93, 0.93, 1.00 |
| the bare kernel, on loopback without TLS | 2.3 to 3.4 | 15 to 22 | |

**What each gains alone is not known.** The only runs with passes alone (242 to 267 µs) and with both (157 to 285 µs) had a flaw in the workload: it opened its input before it left home, and many reads were not cached.

## At full size
On a quiet machine of 32 cores, with an eight-core home, 250 hosts and 2,000 processes:

| three runs each, in turns | million calls a second | µs of home for an append | share of the peak when 40 million are tried | home's cores when idle |
|---|---|---|---|---|
| `6ea925e` | 0.99; 1.06; 1.03 | 175 to 193 | 0.99; 0.96; 0.87 | 0.38; 0.38; 0.43 |
| `f5ef7da` | 4.89; 4.98; 4.72 | 52 to 61 | 1.00; 0.91; 0.98 | 0.40; 0.37; 0.45 |
| the bare kernel, on loopback without TLS | 17.6 to 20.8 | 19 to 23 | | |

**The target of 10 million is missed.** The hosts used 21 of their 24 cores, and home 5 of 8. So home's passes were probably short, and it paid for a wake-up of an idle core at most steps: the one-core home, which never slept, took 33 µs.
Next, let a link thread that has many busy links rest some 100 µs between passes, and load home from separate machines. At today's cost it would be full at about 7 million.

## What bounds the small lab
The hosts: their four cores are full, since each append and each pacing sleep is a trip to a runner that shares its core with seven others. Three quarters of the link thread's time is the kernel's, which in the lab includes the switch and the
receiving side of TCP. `malloc` is under 1% of it, so allocations were left alone.

**Not done:** an idle host still costs home 1 to 3 ms a second, daemon included, as at 6ea925e.

## Cached calls without patches
Since [patches are optional](cause-readable-patches.md), each such call is a trip. Four `chatty` processes of 1.3 s on a four-core host, two runs in each of two labs, and `call_cost`:

| | seconds | `read`, µs | `getrusage`, µs |
|---|---|---|---|
| 6ea925e, which patches | 1.53, 1.48 (one lab) | 1.0 | 0.9 |
| f980341 | 2.25, 2.48, 2.02, 1.88 | 34, 34 | 285, 267 |
| both changes below | 1.86, 2.31, 1.67, 1.71 | 37, 37 | 69, 68 |

- **`getrusage` in one trip: kept.** For a process with one thread, the runner splits the CPU time by the kernel's own rule, and reads the counts from `/proc`. No later answer has a lower part.
- **The runner goes to each caller's core: dropped**, and kept in the history ("Try having the runner go to each caller's core"). `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` was in use for a lone caller already, and by reading moves the listener only if that sleeps in `poll`.
  With a timeout on each `poll`, a read took 52 µs. With a shared tick it took what it had before. Whether it helps several callers was lost in the noise.
- **An answer by SIGSYS: not built.** A traced thread stops for that signal, which is dearer than a notification.

## A rest between passes: built, and dropped
It is in the history ("Let a link thread rest for a moment in each pass of a rush"). While 32 bodies called within 16 ms, a link thread slept for 150 µs in each pass, and then took writers' and deputies' results without being woken.

| one run each | without | with |
|---|---|---|
| the small lab: µs of home for an append | 41 to 44 | 31 to 38 |
| at full size | 52 to 61, from above | 48 to 51 |
| million calls a second there | 4.7 to 5.0, from above | 5.4 |
| `signals` at full size, handled a second | 23,400 | 22,600 |

A home that is full has long passes anyway, so the rest helps only one that is not. There it saves half a core, and costs each of 2,000 processes up to 0.2 ms in every 10.

**The lab cannot offer 10 million.** An append and its 49 other calls take about 190 µs of the hosts: 45 parts in runners and 26 in guests, with no function of roam's above 1%. At that cost the target needs 38 cores for hosts, and there are 24.
Without `--patch-libc` those cores make 0.48 million calls a second, at 44 µs each.

Without the rest, f948b765 also reached 5.36 million, at 52 µs, and 0.46 million without the option. So the rest had gained no rate. A run with a two-core home was to show what a full home can take, but waited 914 s for the hypervisor, and says nothing.
