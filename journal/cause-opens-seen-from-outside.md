# A deferred open could be seen from outside the job

## The problem
[Deferred calls](starts-on-hosts.md) brought three answers that 6ea925e never gave. All were found by reading. `tests/cases/opens-seen-from-outside` has a part for each.

1. `/proc/PID/fd` was up to 100 ms behind. While the deputy caught up, it also showed two sockets and up to 48 files that the process had long closed.
2. A limit on descriptors that `prlimit` lowered from outside did not hold. If it left no room for those sockets and files, the process was lost.
3. A guest could use an entry that its neighbour had fetched, and so learn of a store to a file before home had stopped it for that.

## What an onlooker can prove
Natively an `open` checks the limit and follows the path first, and installs the descriptor last. Any time may pass in between. So *one* missing descriptor proves nothing, unless the process can show that its `open` had returned.
It shows that by what it learns next: the time, another file, a second descriptor.

| rule | what it costs a start of Python with scipy |
|---|---|
| A body has at most one descriptor that its deputy lacks. Until the deputy has it, only calls on that descriptor are answered on the host. Clocks wait too: a word in the body makes the stub ask the runner | six trips |
| A `close` is deferred only if its `open` is still in the queue | six trips |
| The deputy opens by name, under the true number, and checks device and inode. The sockets are left for a name whose lease has ended | one stop in place of three |

**With clocks that always wait, that start took 1,136 trips and 960 ms of home, where it had taken 99 and 64.** CPython reads the clock for each lock of a buffered reader, so inside the reading of every module.
The vDSO hides that from `strace`, and so it came as a surprise.

| way out | verdict |
|---|---|
| Let the clock stand still until the `close` | Two readings around a `read` would be equal, which is a new wrong answer. |
| Allow one reading for each open | Not tried: a buffered reader takes its lock for the read and again for the close. |
| Let the clock run in a *rush*: after an open that was closed within 3 ms of CPU time, and less than 100 ms of CPU time before | **Chosen.** A descriptor that lasts, or whose process falls asleep, goes home within 6 ms, and ends the rush. |

Counting wall time there made 14 siblings on one core take 107 trips each, and not 96.

## The limit
Nothing reports a `prlimit`, and reading `/proc/PID/limits` before every reply would about double the cost of a call. So the right to hand out numbers is a lease of one second.
Only while it lasts does home read the limit before each reply, signal and entry. A lease of 250 ms ran out between the turns of siblings that share a core (115 trips against 108).
A BPF hook on `do_prlimit` would cost nothing for each call, but a function takes only 38 such programs, and a home may have more jobs.

By name the deputy needs no more room than the process had. If even that is gone, the keeper lifts the limit for the moment.

## The neighbour
An entry is given only when the tasks of *all* that host's guests have acted on every write and limit so far. What a deputy has answered for a confined process now serves only its own body.

## How long a descriptor can be missing
The known issues once said: for as long as the guest does nothing else. That was not so, since a queue leaves after 100 ms; the case's part `idle` passed before any change. But in a rush the limit was in CPU time alone,
so a guest that waited for a core or for a library had none. Now any unseen descriptor goes home once the process has used 3 to 6 ms of CPU time or fallen asleep, in a rush or not, and at the task's first turn after 100 ms.

## What remains, and why
1. **The first file to stay open after a rush shows up to 6 ms of the process's time and a trip late**, to one who compares `/proc/PID/fd` with the process's clock readings. The reading has to be given before it is known whether the file will stay open,
   and any time before the deputy has it can be refuted. So only a trip for each module is exact. That is one line (`is_rush` in `unseen.rs`), and Python's starts would then be made at home again.
2. **An onlooker who rewrites a file and then finds it open nowhere** may be wrong: a guest can have read the old bytes through its one unseen descriptor. Nothing lets the keeper delay a reader of `/proc`, so only a trip for each open is exact.
3. **A hard limit at or below a number that has just been handed out loses the guest, where root lacks `CAP_SYS_RESOURCE`.** The packaged daemon has it. Every way to install a descriptor checks the limit of the process that gets it.
   Another process that shares the table could, but it would have to exist beforehand, and would show in listings and keep pipes open after a kill. [Memory has the same gap](cause-limits-of-two-kernels.md).
   What else was weighed for it, by reading: a sharer that is made afterwards inherits the limit. `SCM_RIGHTS`, `pidfd_getfd`, `dup2` and seccomp's `ADDFD` all check the receiver's. A ring notes the limit when an open is submitted,
   but it would have to wait in every deputy beforehand. So after the fact there is no cure. Beforehand there is one, which is to defer no open on such a home, at 2,400 trips for each start of scipy in place of 100.
   It was not taken: the loss is reported as one, and the limit in question leaves a native process unable to open anything more.
4. If a name has changed before the deputy opens it, the two sockets still show for a moment. From outside the job, `/proc/PID/maps` lacks a new mapping for 100 ms.
