# The known issues at b1890f55

The manual's page as it was, for its details and its links. [The README](../README.md#known-issues) has today's list.

## Exactness

Wrong answers, which no native run gives. This one comes from [deferred calls](../docs/file-cache.md#deferred-calls):

- **`/proc/PID/fd` can lack the file that a guest has opened last**, for 6 ms of its CPU time and a trip, or 100 ms if it gets no core, and longer only while its host fetches that file for a mapping. Only a process outside the job can tell, by the guest's clock readings or by rewriting the file meanwhile ([journal](cause-opens-seen-from-outside.md)). For such a process, `/proc/PID/maps` can be 100 ms behind too.

These come from the rest of [the file cache](../docs/file-cache.md):

- **`lsof` and `/proc/PID/fdinfo` show an old position** while a guest computes: that of its last call home. A program outside the job that takes one of its descriptors with `pidfd_getfd` does not share the position.
- **A read can change its buffer past the count that it returns**, if it races with another thread's read of the same descriptor, or with a truncation.
- **A guest can miss a change that it has just been told of**, if a third process sees the change before the call that makes it has returned, and tells the guest at once. The kernel reports a change only after making it.
- **`stat` on a host lacks changes of which inotify is not told**, until the file's next change: a time of access that `mmap` sets, a count of blocks after writing back, and `chattr`.

These come from [tracing](cause-vain-wakes.md):

- **A SIGCONT with no stop before it still disturbs a few calls.** One whose descriptor another thread has closed looks that up again, unless it is a plain transfer on a pipe or a stream. A message of a `recvmmsg` with `MSG_WAITALL` can be short, a ring's timeout in a registered region starts again, and a FUSE server hears of the wake-up ([journal](cause-bare-sigcont.md)).
- **A blocked call looks its descriptor up again after a move**, if that is 1024 or higher and another thread at home has closed it with `close`. So does a wait for a lock on a file.
- **A signalfd can find an ignored signal that its process does not block**, in the moment before a thread takes it. Such a signal can also cut a wait for a ring, a `recvmmsg` or a `recvmsg` with `MSG_WAITALL`. A thread that does not block it stops at every call. See [the journal](cause-bare-sigcont.md#second-reading).
- **An ignored signal never cuts a call short**, even where natively it does because its thread has blocked it, as the SIGCHLD of `system` does to another thread's `recvmsg`.
- **A threaded process that has just been held can get a queued signal, or its value, that was sent while it ignored that signal.** Natively that is dropped ([journal](outside-check.md)).
- **A timed wait that is resumed at home can borrow 64 bytes below the red zone**, while dozens of others have been resumed.
- **A child's pidfd can be readable some microseconds before a wait can reap it**, if the child is killed just as it exits or is resumed; or if it is a confined job's first process, or exits with a FUSE file open for writing and its parent is outside the job
  or the mount is newer than the job ([journal](cause-zombies-through-the-tracer.md#why-the-early-pidfd-stays)).
- **A job without threads that has never been held or spread** can see `t` as the state of one of its processes, for the moment of a stop ([journal](cause-states-and-queues.md)).
- **An event for `EPOLLEXCLUSIVE` can wake a second waiter during a move**, if another process has added it to the first one's set, or sent it that set, while it was away.
- **A SIGCONT names the keeper as its sender** if it comes during the very page fault at which the job's allowance of memory runs out, and is lost if a move or a hold begins then too ([journal](cause-unbraked-growth.md)).
- **A FUSE server can still be told to give up a close.** By reading, that goes for one that `exit` makes, for a move during the `exec` of a thread other than the first ([journal](bugs/interruptible-exec.md)), and for any close if no writable FUSE file system was mounted when the job started.
  On such a file system that goes for `fsync` and for calls like `mkdir` too.
- **A signal that is aimed at one thread can go to the first thread**, if home's kernel has no BPF and the sender is outside the job, or if it is a `sigqueue` with the ID of a thread that is in a stop. One that is taken by a signalfd can make that thread get the process's next ([journal](cause-unseen-senders.md)).
- **A process that is away can take a named semaphore before it handles a SIGINT from outside the job**, if that semaphore was held during the `kill` and given back before the keeper had seen the signal, and the sender does not map it ([journal](cause-delayed-interrupts.md#a-sender-that-has-the-semaphore)).
- **An inherited `/proc/PID/mem` can miss the memory of a process that is away**, if that process has closed its own descriptor, and the holder is an orphan, is not among its 16 nearest descendants, or has over 64 descriptors ([journal](cause-portals-given-away.md#what-is-left)).
- **A held process runs for up to 0.9 s of CPU time before it takes a signal**, so that it can set its handler. It may write meanwhile. It cannot act on a message or a file that is newer than the signal, but can on a name that has gone, a folder, `/proc`, shared memory or the clock ([journal](cause-news-while-catching-up.md)).
- **Ctrl-C can hang a Python pool whose workers are waiting for its lock**, as it often does natively on busy cores. In a job that has spread, such a worker stands back for a second, which a slow parent can miss ([journal](cause-delayed-interrupts.md#the-hangs-that-were-left)). A program that survives such a Ctrl-C may take its next semaphore a second late, and at home run its handler that late.
- **Before Linux 6.13, or without BPF, a fatal signal ends a threaded process some 100 µs late**, unless it is SIGKILL or was sent with `kill` from inside the job. So it does if its first thread has exited. Its other threads run on until then, and may store to shared memory or make calls such as `ioctl`, though they cannot begin a `write`, change a file or a name, exit or exec ([journal](cause-unseen-senders.md)).

**Under `--patch-libc`, a program that reads or copies code of the C library** finds the patches. Without it, `getrusage` takes some 70 µs away, or four times that among threads, and a cached read 30 µs, so a process that makes one every 20 µs gains nothing there ([journal](cause-readable-patches.md)).

A few changes to a mapped file can reach a guest late ([journal](cause-changes-without-events.md#what-is-left)):

- **Changed pages can outlive a truncation that has been undone**, if the file is on a server, or if the mapping was made writable by `mprotect` while away and the truncation comes from outside the job.
- **A store from outside the job may show only once its writer has closed the file**, on overlayfs, under `/usr`, or if home's kernel has no BPF.
- **A private mapping misses bytes that a FUSE daemon pushes into home's cache** with `FUSE_NOTIFY_STORE`, until the file has a new status at home ([journal](cause-stores-by-fuse-daemons.md)).
- **A library on a server that another client rewrites in place** shows its old bytes until home's kernel has learnt of that, and up to 250 ms more.

CPU time that was used away is missing from some accounts:

- **A reader at home that uses `io_uring`** may be shown a `signalfd`'s SIGCHLD without it. So it may `/proc/PID/stat`, if the kernel polls the ring, if the read is linked, has flags or uses anything registered, if the ring opened the file, or before Linux 6.10 (`tests/cases/polled-ring-time`, [journal](cause-rings-read-unseen.md)).
- **A process that is killed while its host is silent** is reported to its parent with the time of its last report or call (`tests/cases/silent-host-time`, [journal](bugs/silent-host-time.md)).

**A CPU timer does not count the time that moves take**, about a millisecond each, although the CPU clock does. Natively too it can miss bursts that are shorter than a tick ([journal](cause-late-timer-signals.md)).

**A vfork child that is born away, and then puts on a seccomp filter, leaves its new program `SS_DISABLE` for signal-stack flags of 0**, which takes an ancestor in the job that had a signal stack at its exec ([journal](cause-stored-stack-flags.md#the-vfork-child)).

**After a move, one `mremap` of two neighbouring anonymous mappings can work where natively it fails**, since a move does not carry which neighbours Linux keeps apart. One that natively works can still fail if a thread cannot be stopped, if the process is within 2 MB of a memory limit, or if it remaps the calling thread's own storage ([journal](cause-seams.md)).

## Slow calls

- **A threaded program that does little but print is up to 50 times slower at home**, since each write stops for the keeper ([journal](bugs/killed-but-writes.md#cost)).
- **Each `sigaction` that changes what a threaded process ignores stops all its threads.** `system` makes four, so beside sixteen idle threads it took 48 ms instead of 9 on a virtual machine.
  The children of such a process also stop wherever they see their signal mask, which makes a shell's `read` loop three times slower. Starting a thread at home takes 0.7 ms there, against 0.05 natively.
- **A job with a threaded process stops at each open for reading**, for some 100 µs, as one that has spread does.
- **Hundreds of threads that poll with short sleeps are slow at home.** Each sleep stops for the keeper, which takes some 20,000 a second. Beyond that, every call of the job that stops waits its turn ([journal](bugs/starved-thread.md)).
- **`times` always goes home**, since only home knows its count of ticks and the children's times.
- **Each `sendmsg` at home stops for the keeper**, for some 40 µs ([journal](cause-portals-given-away.md#cost)).

## Losses and signals

- **A fatal signal waits for a hung file server or disk**, in a process with no other thread to take it, if its parent is outside the job, is in a PID namespace of its own, has an `io_uring`, or is its `vfork` parent
  (`tests/cases/hung-first-process`, `hung-child-ring`, [journal](cause-fatal-signals-wait-for-the-tracer.md)). The job's terminal is told, and `kill -9` ends it at once. So does the signal for a parent whose vfork child waits for a server, and a loss for a local disk.
- **With any other parent, such a process is ended by SIGKILL some 4 s after the signal, and the parent is shown the true one.** `/proc/PID/stat`, a 32-bit wait and a ring that is made afterwards are not.
  A lost deputy that has no [spare thread](bugs/hung-server-loss.md) and waits for a server is killed whatever its parent.
- **A return home waits for a hung file server**, if the process has changed a page of a private mapping whose original is no longer in home's cache ([journal](bugs/hung-server-return.md), case `hung-server-return`).
- **Spare threads count against a user's limits on processes**, one for each guest beside a file server. The job itself is never refused a fork for them, but a process outside it can be ([journal](cause-roams-own-children.md)).
- **A guest gets almost no CPU time while it leaves an owner who uses every core.** Sending takes under 2% of the machine, so 800 MB need a minute on
  one core. Fatal signals act at once, but a handler runs only in the time that the owner leaves.
- **A few freezes still delay a handler or a stop.** A process that cannot be copied while it runs is frozen for all of a move. That is
  given up for a signal only once for each signal number, and never if the process has to come home. One that maps a file that has changed is frozen for its
  return from when it touches that file, and throughout if it has written over 8 MB of the mapping or has a stack there, or if its host's Linux is older than 6.15. It then sees a lost child late (`tests/cases/recalled-large-writer`, [journal](bugs/recalled-writer.md)).
- **A parent can still see its lost children late on a machine that is far short of CPU time**, if it has several threads and many children to reap ([journal](cause-lost-children-wait.md)).
  While a parent at home is helped to catch up, other processes see it with a lower niceness, for some seconds at most ([journal](bugs/starved-keeper.md)).
- **A large parent is stopped for up to 4 s at its second fork**, while its memory is put into huge pages. Its signals wait for that long.
- **With `--on` or `--shuffle`, a new program can wait for 15 s before it starts**, if home's daemon is killed while it asks hosts that do not answer for room.
- **On a flooded link, each call of a handler takes tens of milliseconds.** A guest that gets ten signals a second may then run nothing but handlers.
- **Queued signals back up for a process that shares its core with dozens of others**, as under `--on` or `--shuffle`. Each handler waits for turns of its own (`tests/cases/queued-in-crowd`, [journal](bugs/queued-in-crowd.md)).
- **A slowed process is not sped up for a signal that it takes by `sigwait` or `signalfd`.** It gets the signal, but computes slowly until the move is over.
- **Home's limits are not all applied away.** Strict overcommit at home counts only against single allocations, and a lower `max_map_count` at home
  not at all. A process with more mappings than home allows cannot come back.
- **A guest cannot come home if a process outside its job lowers its hard limit on memory to about what it has**, or less, and root at home lacks `CAP_SYS_RESOURCE`, as in many containers. If it then has to, it ends by SIGPWR (`tests/cases/limited-from-shell`).
  A limit that is set from outside the job reaches a guest up to 2 s late ([journal](cause-limits-of-two-kernels.md), also for the entries before and after this).
- **A guest is lost if a process outside its job sets its hard limit on descriptors at or below a number that its host has just given it**, and root at home lacks `CAP_SYS_RESOURCE`, as in many containers. Such a limit holds as soon as the guest is told anything, and otherwise up to a second late.
- **A body has a few mappings of roam's**, so it reaches an equal `max_map_count` that much sooner. On a host with a lower one, an `madvise`
  that splits a mapping can fail with EAGAIN, and where a host limits the stack, a signal frame or a call's buffer may find no room to grow it.

## Recovery

[recovery.md](../docs/recovery.md#what-is-not-recovered) lists what `--recover` does not recover by design.

- **A program linked with Open MPI fails about one replay in twenty** that includes the library's start, where two threads race. It ends by SIGPWR. Its first later image ends the risk (`tests/cases/replay-lock-order`).
- **Work that a timer ends can get less far in a replay that had to be slowed** for the sake of a race between threads, as it would on a slower machine. That is if it was done during the race, or after the sixth of many ([journal](cause-unseen-wake.md)).
- **An outage that outlasts `outage_seconds`, or cuts off only one or two hosts, costs each process there the work since its last image**, although its old body is still there. While no host is in reach, replays at home get only the CPU time that the job's other processes leave.
- **If every other node goes down at once, home takes that for its own outage**, and replays nothing until one is back or `outage_seconds` have passed.
- **Racing threads are lost if their host fails between an effect and the next image**, so nearly always if they write every second. Their replay is still tried for up to many minutes before they end. Go is rarely recovered once it has had a child or a Unix socket. JAX and PyTorch were not tried.
- **Under `--recover`, forks and heavy starts are still made at home, and threads read the clock through the runner**, which slows node by a fifth.
- **While a crashed home stays down, a recoverable job's frozen bodies stay on its hosts for up to 16 hours**, and its later images an hour more. Their runners delay an upgrade to another protocol for as long.
- **A starved runner takes the digest of a large call in one go**, and by reading could be taken for silent meanwhile ([journal](cause-large-calls-copied-whole.md)).
- **A flood of stops during a replay can cost the recovery** of a program whose threads race. One such replay had not ended after 35 s, and may have hung ([journal](bugs/stopped-replay.md#attacks)).
- **The recovery of a process with racing threads can hang.** One was still listed as recovering 120 s after the last fault ([journal](outside-check.md)).
- **Leftover bytes can cost the recovery if they differ in the replay**, as an old result of `rdrand` on the stack does, and lie in the padding of an input, or in the output buffer of a rare call whose result does not tell what it wrote, such as `recv` with `MSG_TRUNC` ([journal](bugs/replay-stale-output.md)).
- **Threads that poll by the cycle counter, other than OpenBLAS's, can cost the recovery.** So can an OpenBLAS that is linked statically.
- **While a process is being replayed, `/proc/PID` shows others the memory of its deputy**, which is next to none.
- **A job whose logs cannot be written tries for later images early**, which fills its hosts' disks.
- **Under `--recover`, a single read that is too long for a host's cache in memory goes home**, so a table of 200 MB that is read in one call crosses home's link for each process. Such jobs take three to four times as long ([journal](input-chunks.md)).
- **A replay fails if a file on NFS or FUSE that the process had mapped has since been made unreadable** ([journal](cause-replay-after-chmod.md)).
- **Under `--recover` the checker still excuses more than the promises allow**, though [its rules have been tightened](stricter-checks.md). So its clean storms say less about deadlines and false deaths than about effects.
  - A crash of another node at the very moment when a process vanishes from the scans excuses its loss.
  - One listing as recovering during a cut excuses a body that lingers, unless that is still the only copy and still writes 10 s after the fault.
  - A late SIGPWR needs a listing only at the start and at the end of the delay.
  - A step may be run twice by a body that had begun it when a short cut struck.

## The keeper's privileges and files

- **A file server that wants a key from the user's session keyring keeps processes at home**, if they map its files. So does a FUSE mount with `allow_other` that was made inside a user namespace,
  and before Linux 5.14 one that is private to its user ([journal](bugs/private-mount.md)).
- **The keeper's reads of `/proc/PID` can wait for a lock that the process holds while its server hangs**, and the whole job then waits. That is
  possible for `stat` during an `exec` that closes such a file (not on Linux 7.3; from reading older kernels), for the memory of a threaded deputy that maps or unmaps one,
  and for that of a threaded process at home whose wait begins just after the keeper has looked for one.
- **The keeper's memory has no limit for a whole job.** Each process that is moved in the middle of a read can have it hold 64 MB for a moment.
- **Some blocked writes keep a whole copy at home**, and together must fit there: those of up to 2 MB, a `sendmsg`, and those to a terminal or to a socket with a timeout ([journal](bugs/blocked-writes-fill-home.md)).
- **A snapshot closes its copies of the family's descriptors**, which waits for a FUSE server. While that hangs, the forks that are about to leave wait too.
- **A hung local disk at home can still stop a whole job**, if the file cache follows a symbolic link that is not in memory, or its keeper has to fault in a page of roam's own program.
- **With no inotify watch to be had, a process that maps a file of NFS or FUSE stays at home**, since a write to it could not be noticed.
- **A link that a user makes in a subfolder after his confined job has started** can be reached by any other name that the job gives that folder. With `--any-links` the job can leave any link ([journal](cause-planted-links.md#links-of-the-users-own)).
- **The writer of a pipe that a confined job shares cannot open it again.** In `prog -o /dev/stdout | timeout 60 roam run --confine . ...`, or with `<(prog -o /dev/stdout)`, `prog` gets "Permission denied"
  if the job has started first. Use `-o -`, or put `| cat` after `prog` ([journal](bugs/confined-input-pipe.md), case `shared-pipe-reopened`).
- **A confined job's output is filtered only on its own terminal.** Through `| tee` it can still ask the emulator a question whose answer goes to the shell, and a pager after it can restore the job's modes ([journal](bugs/piped-question.md), case `piped-question`).
  Its modes outlast a stop by up to 20 ms. Without `IUTF8`, a character with the byte 0x9a switches an 8-bit emulator to UTF-8, or has it type its identity ([journal](cause-relayed-terminal.md)).
- **A confined job's terminal is not quite the user's.** Lines that are typed ahead and that it does not read are lost if `dev.tty.legacy_tiocsti` is 0, if they came while its own modes edited them, or if it has been stopped (case `refused-type-ahead`, [journal](cause-relayed-terminal.md#second-reading)). With `</dev/null` none is lost.
  A shell inside it has no job control if the job is part of a pipeline ([journal](bugs/stolen-keyboard.md)). A background command of such a shell is stopped for a read up to 200 ms late. One that has threads and handles SIGTTOU gets EINTR for setting the modes, even under `SA_RESTART` ([journal](bugs/confined-job-control.md)).

## The daemon and the cache

- **Subordinate IDs are known only from `/etc/subuid`.** Those that a directory server grants (`subid:` in `nsswitch.conf`) each have a share of
  their own, and so does each of a person's several accounts. Root is still served.
- **A user can take the port of the metrics while the unit is stopped**, and serve false ones. The node works all the same. The same goes for the node's own port if
  `port` is set to 1024 or more, or any user may bind low ones. The node is then down, and `roam doctor` warns of that beforehand.
- **Some floods still cost a host its core**, which starves its guests: from more than 256 addresses, from its own users, and of datagrams from a port below 1024, which root on any
  machine can send. The kernel's filter can tell only what a user of a member cannot forge.
- **A node that cannot put data in a SYN** (`net.ipv4.tcp_fastopen` is 0, or a firewall drops such packets) hardly reaches a host that one of its own users is flooding. Nor does a
  machine that wants to join from a flooding address, or Prometheus.
- **Before Linux 6.16 a user can still stall a daemon that is being reloaded or stopped**, by sending it a socket with `SO_LINGER` just then: what has not been accepted
  yet is closed on its thread. A keeper or runner that starts at that moment can be caught too. Only the kernel can refuse descriptors altogether.
- **On a badly overloaded host with some fifty jobs, the daemon can answer nothing for 10 s**, although it has ten times a runner's weight. A move can then fail ([journal](bugs/cut-source-set-up.md)).
- **When a node's address changes, the processes on it or away from it are lost**, as in a cut. So are those that were away from a home that a person suspends for over 10 minutes, unless their job has `--recover`.
- **Keepers and runners read `/etc/roam` as they start**, so a disk that hangs there lets no job begin.
- **A runner can still wait for its host's disk through a page fault**, if the host has dropped a page of roam's own program, or one of a mapped file that a guest passes to a call.
- **Until its user's name has been looked up once on a node**, a job there counts as another user than that user's jobs on other nodes.
- **A host holds a job's files until the job's link to it ends**, even those that nothing maps any more, so they count against the user's share of the cache's disk until then.
- **A private file is fetched again** by a host that has had no guest of the job for 20 s.

## `--cpus`, `--memory` and `--max-cores`

- **A Python pool of 4,800 workers is not known to end in good time.** With 9,000 empty tasks it gave its result after 93 s, and had not ended 250 s later, where natively its end takes 25 s.
  [The likely cause](bugs/wide-pool-exit.md) is mended, but only pools of up to 2,000 have been run since. Each move of such a worker still has the keeper look at its thousands of descriptors.
- **A program that asks first with a `cpu_set_t`, and would have tried again with more, finds 1,024 CPUs.** Only `nproc` is known by its name.
- **A list of CPUs is replaced by a file in memory, which `/proc/PID/fd` shows.**
  At home, `/proc/PID/status` has the shown affinity only if it is read within 32 calls of its opening or its last read.
- **A job can pass its `--max-cores` for a moment**: its first few processes of each program run for 30 ms, and sleepers that wake run until they are sampled. Held processes' turns
  add up to a tenth of a core. A node with `manual = true` holds nothing, and so ignores the option.

## Programs that come home

- **Julia comes home whenever it compiles**, or changes what its event loop waits for. So it gains only if it computes for seconds in between. `Distributed` compiles for long as it starts, and under `--on` or `--shuffle` is then much slower than without roam.
- **The handling of AMX has not been tried on a CPU that has it.** A process that uses the tiles stays at home.

## Jobs' records

- **`roam why --job` describes one second**, and looks only at the first thread of a guest to tell a wait for a pipe from one for home.
- **A profiler outside the job** counts nothing of what a process does away, and gives no warning.
- **The list of unfinished processes** trails by up to 2 s, after a power cut by up to half a minute, and for as long as no daemon ran.
- **A job that is cut short by a power cut has no timeline**, its status is "unknown", and its counts are those of some time before: up to 8% of its age.
- **The files of running jobs do not count against the 256 MB.** Each has up to 4 MB of losses.
- **The metrics miss the CPU time that jobs use while their home has no daemon.**
- **A cluster that was founded before its authority's certificate named the first node** shows root there only the command lines of jobs that it has hosted.

## Placement and memory

- **A user's guests can have their priority lifted for twice as long as [security.md](../docs/security.md) promises**, since the two rations add up. Up to 11.6 s were seen ([journal](bugs/blocked-runner.md)).
- **Jobs that have filled their home, and have no host, wait a minute for each other.** Then one takes the last memory, and the kernel may kill a process of either ([journal](bugs/packed-home-kills.md)).
- **Opens, `stat` and listings on NFS, FUSE and overlayfs go home**, so software that is installed there starts slowly away. `--look-ahead` cures that for folders that the user may not write to, but an answer can then be 0.15 s old ([journal](rehearsals.md)).
- **Some heavy starts are limited by home**, which makes about six of Python with scipy a second: those under `--recover` or `--confine`, those from NFS or overlayfs without `--look-ahead`, and Open MPI's. The end of such a start is learnt once for each program, so scripts of one interpreter that
  start differently are moved too early or too late. Under `--on`, a job's first start takes a round trip for each name that it uses.
- **A host makes about three starts of Python with scipy a second**, whatever its cores, since one thread answers their calls. On a virtual machine that is short of CPU time it is far fewer ([journal](cold-hosts.md)).
- **A short job whose processes make thousands of calls a second can take a fifth longer than on its home alone**, and now and then half, since roam takes over a second to bring them home (`tests/cases/callers-slower`, [journal](futile-guests.md)). A Fortran program that writes small records and asks for its CPU time took 1.6 times as long.
- **A node's measure of its speed sees only arithmetic.** It misses slow memory, and time that a hypervisor takes. A pool's workers are not moved to faster hosts at its end.
- **Workers that live for seconds and hold a large table can be moved with it**, although the move takes as long as they live ([journal](input-chunks.md#the-table-that-seemed-to-cross-twice)).
- **A move to a host with a slow link is not called off.** A held process can wait for over 30 s on its way there, beside idle nodes. That happened in 18 of 240 simulated storms whose hosts have 100 Mbit/s and 1 Gbit/s; in one more, a host of 1 GB ran out of memory ([journal](cause-stuck-moves.md)).
- **A process with more threads than any host has cores may change hosts every 20 s**, for no gain.
- **On 500 separate machines, a job that appends 1,000 times a CPU second kept only 25 cores at work** beside an empty cluster. The cause is not known.
- **On hosts with one core, an owner's memory has been free only after 149 s**, where the aim is 60 ([journal](night-on-machines.md)).
- **Newborns that often wait for home can fill some hosts twice over, and leave others empty** ([journal](five-hundred-cores.md#the-fourth-question)).
- **A job's last processes can stay on a slow host on which none has ended**, beside idle cores ([journal](five-hundred-cores.md#the-fourth-question)).
- **Workers that start a command every few milliseconds gain nothing away when their home has one core.** Each command needs that core several times, so they may get only 5% of their speed.
  They are brought home after 10 s, and tried again later.
- **One home has been slow to fill a thousand lab nodes**, which breaks the fifth promise: the last waited for 96 s, and half of the far side of a healed split for over 120 s. The machine was overloaded, so it is not known whether roam is at fault. With 400 and 256 nodes both pass ([figures](earlier-benchmarks.md#placement-in-the-lab)). A night on 300 such nodes [broke promises 4 and 5](earlier-benchmarks.md#the-night).
- **A Python pool's workers take their tasks one at a time, at about 190 a second when a round trip takes 1 ms**, since each holds the queue's lock for three trips. That is four with threads, six with joblib,
  and more with another C library than glibc ([journal](pool-trips.md)). Its workers are also moved for tasks that end before the move has paid.
- **Forks that were born on a host share no RAM once they come home**, and leave that host whole when its owner is back ([journal](forks-away.md)).
- **Only a runner's calls are paced**, not its sending, receiving and hashing for moves. A cgroup would not do, since it would also throttle the thread that renews the lease. And each of a user's jobs may spend 50 ms at once, and a body may take ten traps a second.
- **Several jobs of one user that fill memory faster than the daemon reacts can have another of that user's guests killed**, if each has less than 512 MB to grow in.
  Their limits then overlap until the daemon has seen them pass their grants. Nor does a user's limit count before the daemon has seen his first guest arrive.
- **Several jobs that make calls of over 16 MB at the same moment can fill a host that has little free memory** with their runners' copies, and a guest is then killed. So can a replay ([journal](bugs/big-call-kills.md)).
- **Guests can grow into the room of a family's template or a replay's image that is on its way**, and one can then be killed ([journal](bugs/crowded-arrival.md)).
- **On a host without swap, an owner whose memory grows faster than the disk writes can still cost a guest its life.** What a family shares is freed only once it has been written for each member. So can an owner who fills the machine within 200 ms,
  or within a second if he was already using every core (`tests/cases/fast-owner`; [journal](cause-owner-outruns-disk.md)). A guest also dies for any owner who fills a machine whose disk is full, or that has both its cache and its `state` folder on tmpfs,
  or whose strict overcommit lets the guest map no further 16 MB, since it then cannot be put on the disk ([journal](bugs/strict-overcommit.md)).
- **A guest on the disk gets only so far with a handler or a lost child**: until it changes a mapping that is on the disk, or has written 16 to 32 MB. A fork or a new thread waits under `--recover`, or if memory on the disk is marked `MADV_DONTFORK`. Meanwhile its `/proc/PID/maps` shows that memory as a file's. One that is paused and cannot use the disk runs no handler. A stalled disk also delays its move and the end of its body.
  Its `/proc/PID/maps` shows the file to the job's other processes, and one of those that has taken over the stub on the same host could map that file while it is being written.
- **Going to the disk costs a guest what it shared with its family, and a move what it had copied so far.** Stacks of first threads, locked memory and written pages of mapped files stay in memory.
  So a family that fitted on its host may no longer fit anywhere, and its processes then take turns on the disk. One that spins makes way only after five minutes (`tests/cases/family-on-disk`, [journal](bugs/family-on-disk.md)).
- **A process that needs more than home grants is held for as long as siblings of over 64 MB compute**, if no host takes any of them, although home's last memory or its swap might do ([journal](bugs/full-beside-spinner.md)).
- **Processes at home are never put on the disk, and memory that the kernel fills inside a call is seen only by sampling**: reads of less than 16 MB, `mlock`, `MADV_POPULATE_WRITE` and files in tmpfs. So is all growth on a kernel without BPF or perf events,
  after a set-uid program, and while a process of the job has a SIGCONT pending. Three jobs that grow at once beside late keepers can also fill their home ([journal](cause-unbraked-growth.md)). A return that a user orders, or that ends a replay at home, does not wait for room,
  nor does any return if it is programs outside roam that have filled home. Nor is room sought for what a process adds while it is being copied home ([journal](bugs/grown-in-return.md)).
- **On a full home, a held process only runs the handler of a signal that comes again within 10 s.** If that only sets a flag, the program acts on it when it is released. After the first three of SIGHUP, SIGINT, SIGQUIT or SIGTERM it runs until it has taken 2 MB ([journal](bugs/slow-ctrl-c.md)).
  Once a handler has taken 2 MB in that way, or left by a jump into code that does, its signal waits until home has room.
- **A guest that is larger than its home, and gets signals faster than its link carries them, sees only about two for each call or each 20 ms** ([journal](cause-signal-storm-away.md)).
- **A guest's stores and small reads can fill home with shared memory unseen** ([journal](bugs/shared-growth-kills.md)).
- **A process that waits to come home for a call can wait long**, if the siblings that fill home cannot leave, or fit on no host even with that process on the disk ([journal](bugs/no-changing-places.md)).
- **Parents that wake for lost children on a full home are held again**, if they take more than 8 MB each before they wait and half of the last memory is gone. They then see the loss late ([journal](bugs/hungry-parents.md)).
- **Threaded programs from a home with glibc 2.42 and Linux 6.13 or later use only hosts with Linux 6.13 or later**, since older kernels have no guard regions ([journal](cause-guard-regions.md)).
- **Two hosts with slow links delay a third's large calls**, and all that follows those on its link, if home has less free memory for each of its jobs than ten times the second's call and than ten times the third's (`tests/cases/slow-neighbours-no-room`, [journal](bugs/two-slow-neighbours.md)).
- **A held process that grows gets few turns or none** while the queue moves towards it, which a queue of 5 GB is taken to do for a minute. The same goes once such processes have taken a quarter of home's spare memory, unless siblings have shown that all fit in four fifths of home. Whatever waits for it then waits until it gets a core ([journal](bugs/large-growers-wait.md)).
- **A process that was held can die of a signal for which it would natively have had a handler**, if it needs over 100 ms of CPU time to set that, or over 10 ms between two loads while no sibling has survived the signal ([journal](cause-debt-by-the-clock.md)). So it can if it first reads a file that is under a second older than the signal, and then writes.
- **A very wide joblib pool can hang at its end**, since workers beyond 32 for each of home's cores, or beyond the memory for turns, start late (`tests/cases/joblib-exit-hangs`, [journal](bugs/joblib-exit-hangs.md)). A job with over 32 cores for each of home's makes no starts side by side.
- **Guests on another job's home can be nearly starved**, since they yield to that job's processes and keeper. They are moved off one at a time, or [come home after 20 s](bugs/starved-on-a-home.md) if that has room.
- **A few processes that share memory are slower when some of them leave.** Since 632b016 that should happen only if their home has too few cores: with four on two cores,
  SQLite writers in WAL mode and `mpirun` took 1.7 times as long as without roam. Nothing sees the sharing before the first move. One of joblib's four workers also still leaves a four-core home.
- **A host takes its link to carry 100 MB/s**, in deciding how early guests must leave an owner whose memory grows. So does a job, until its first large move and for its reads and writes.
- **A granted core runs no other job unless its own has used under 40% of it for 15 s.** Jobs that wait for home leave about half a core on each shared host. Before [such cores were granted again](bugs/granted-core-idle.md), that was 5% of all cores in the night of six.
- **A job that starts in a large, full cluster may ask every node once**, since reports of spare cores go stale there. That costs it a round trip for each, and no core stays idle.
- **On a crowded home with a fraction of a core, a move can take a minute to begin**, and the process's signals wait for that long. It was seen in the lab on Linux 7.3, where the process
  got no CPU time between its stops. The cause is not known; the kernel's bandwidth control is suspected. The destination's core goes to another process after 10 s.
- **Two tests of `placement::disk` each once found no body where they expected one.** The cause is [not known](bugs/no-body-on-disk.md).
