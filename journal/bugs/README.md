# Bugs that have been worked on

Each file says how a bug showed, its cause, the fix, its test and its cost. Those that are still open are the [known issues](../../README.md#known-issues).
[The outside check](../outside-check.md) and [the cost of the fixes](../cost-of-fixes.md) have files of their own.

## By cause
Many were mended together, or shown to have no cure. The files of single bugs below tell of the time before.

| cause | what it was |
|---|---|
| [bare-sigcont](../cause-bare-sigcont.md) | What hidden masks had left |
| [big-call-in-replay](big-call-in-replay.md) | A replay's large call overfilled its host |
| [changes-without-events](../cause-changes-without-events.md) | Mapped files changed without an event |
| [core-granted-twice](../cause-core-granted-twice.md) | A core stayed granted twice on a wide host |
| [covered-waits](../cause-covered-waits.md) | `roam why --job` blamed waits that cost nothing |
| [cpu-lists-by-name](../cause-cpu-lists-by-name.md) | Under `--cpus`, lists of CPUs were known by the path that a program gave |
| [debt-by-the-clock](../cause-debt-by-the-clock.md) | A held process's debt ran out by the clock |
| [delayed-interrupts](../cause-delayed-interrupts.md) | A delayed SIGINT was overtaken through shared memory |
| [fatal-signals-wait-for-the-tracer](../cause-fatal-signals-wait-for-the-tracer.md) | A fatal signal waits for the tracer |
| [filled-inside-call](filled-inside-call.md) | `fallocate`, `mlock` and `MADV_POPULATE_WRITE` filled home |
| [guard-regions](../cause-guard-regions.md) | Guard regions kept every threaded process at home |
| [held-vfork-orphan](../cause-held-vfork-orphan.md) | A vfork child stayed held after its parent's death |
| [hung-program](hung-program.md) | Keepers and runners waited for the disk with roam's own program |
| [inner-flags](../cause-inner-flags.md) | An inner `roam run` dropped its flags |
| [large-calls-copied-whole](../cause-large-calls-copied-whole.md) | A runner copied large calls in one go, and was silent meanwhile |
| [late-timer-signals](../cause-late-timer-signals.md) | CPU timers and the time that home's kernel lacks |
| [lease-for-writers](../cause-lease-for-writers.md) | The look for writers took a lease |
| [limits-of-two-kernels](../cause-limits-of-two-kernels.md) | A guest's memory is under its host's kernel, and its limits under home's |
| [lost-children-wait](../cause-lost-children-wait.md) | A lost process waited for a core on which to end |
| [moved-in-populate](moved-in-populate.md) | A move or a pause inside `MAP_POPULATE` killed a large guest |
| [news-while-catching-up](../cause-news-while-catching-up.md) | A process that was catching up acted on files newer than its signal |
| [opens-seen-from-outside](../cause-opens-seen-from-outside.md) | A deferred open could be seen from outside the job |
| [orphans-of-vfork](../cause-orphans-of-vfork.md) | An orphan of `vfork` has no body of its own |
| [owner-outruns-disk](../cause-owner-outruns-disk.md) | An owner who outruns the disk: either he waits or a guest dies |
| [planted-links](../cause-planted-links.md) | A confined job's links are followed with its user's rights |
| [portals-given-away](../cause-portals-given-away.md) | A process left while another had its memory open |
| [race-in-test-socket](../cause-race-in-test-socket.md) | A race in CPython's own test |
| [racing-threads](../cause-racing-threads.md) | Threads that race cannot be replayed, but can be rewound |
| [readable-patches](../cause-readable-patches.md) | Patches in the C library could be read |
| [relayed-terminal](../cause-relayed-terminal.md) | A confined job's terminal and input are not quite its user's |
| [replay-after-chmod](../cause-replay-after-chmod.md) | A replay could not fetch a file that had become unreadable |
| [replay-never-begun](../cause-replay-never-begun.md) | A replay that never began counted as a loss |
| [replays-share-cores](../cause-replays-share-cores.md) | Replays shared their cores with newborns, and with each other |
| [rings-read-unseen](../cause-rings-read-unseen.md) | Which of a ring's reads of `/proc/PID/stat` are amended |
| [roams-own-children](../cause-roams-own-children.md) | Tasks that only roam has made could be noticed |
| [seams](../cause-seams.md) | Seams between mappings, and an `mremap` that failed |
| [shuffled-return-kills](shuffled-return-kills.md) | Returns for `--shuffle` or for another process overfilled home |
| [signal-storm-away](../cause-signal-storm-away.md) | A guest could get on under fast signals only by coming home |
| [silence-taken-for-death](../cause-silence-taken-for-death.md) | An outage of home's was taken for the death of every host |
| [silent-keeper-in-ps](../cause-silent-keeper-in-ps.md) | `roam ps` dropped a job whose keeper did not answer |
| [stale-guard-marks](../cause-stale-guard-marks.md) | A page that was marked as guarded, and writable |
| [states-and-queues](../cause-states-and-queues.md) | A move or a hold showed in a thread's state, and in the kernel's queues |
| [stored-stack-flags](../cause-stored-stack-flags.md) | A `sigaltstack` of all zeros differed after a move |
| [stores-by-fuse-daemons](../cause-stores-by-fuse-daemons.md) | A FUSE daemon can overwrite a cached page |
| [stuck-moves](../cause-stuck-moves.md) | Moves to a slow host kept all others from leaving |
| [time-that-home-lacks](../cause-time-that-home-lacks.md) | Two readings of CPU time that cannot be made whole |
| [turns-before-a-parent](../cause-turns-before-a-parent.md) | A parent's stops wait behind every other process |
| [unbraked-growth](../cause-unbraked-growth.md) | Nothing but a sample stopped a process that was growing |
| [unseen-senders](../cause-unseen-senders.md) | A tracer does not see a signal being sent |
| [unseen-wake](../cause-unseen-wake.md) | A replay did not know when a thread woke |
| [vain-wakes](../cause-vain-wakes.md) | Calls that tracing woke in vain |
| [zombies-through-the-tracer](../cause-zombies-through-the-tracer.md) | Births and deaths passed through the tracer |

## One by one
| bug | what it was |
|---|---|
| [absurd-settings-accepted](absurd-settings-accepted.md) | Two settings that cannot work passed the check |
| [address-change-kills](address-change-kills.md) | A change of address lost the processes on a node, or away from it |
| [adopted-zombie-time](adopted-zombie-time.md) | A subreaper was not told of the time that an adopted zombie had spent away |
| [advice-across-shared](advice-across-shared.md) | `MADV_DOFORK` misses shared memory inside its range |
| [advice-in-return](advice-in-return.md) | An advice that is taken back during a return stays |
| [advised-neighbours](advised-neighbours.md) | A move dropped advice, and `mremap` then failed |
| [after-one-giant](after-one-giant.md) | One large run of a program kept all later ones from idle hosts |
| [aimed-from-outside](aimed-from-outside.md) | A signal for one thread goes to the first, if its sender is outside the job |
| [aimed-signals](aimed-signals.md) | A signal for one thread went to the first |
| [alarm-in-cut](alarm-in-cut.md) | A timed wait overtakes an alarm in a short cut |
| [alarm-just-before-timeout](alarm-just-before-timeout.md) | A guest's timed futex wait can return before the handler of an alarm that was due just earlier |
| [alarm-slept-through-in-cut](alarm-slept-through-in-cut.md) | Some waits sleep through a signal that comes during a cut |
| [all-hosts-crash](all-hosts-crash.md) | When all other nodes crash, home waits as if it were cut off |
| [allocation-awaits-body](allocation-awaits-body.md) | A guest's `fallocate` waits for room for the whole guest |
| [allocation-brings-death](allocation-brings-death.md) | A guest is killed at home for an `fallocate` |
| [allocator-stays-home](allocator-stays-home.md) | A small process with a large file in memory never leaves |
| [answer-across-shared-edge](answer-across-shared-edge.md) | A buffer that ended in shared memory gave EFAULT |
| [any-address-setting](any-address-setting.md) | A node with `address = "0.0.0.0"` got no work |
| [arrival-after-drain](arrival-after-drain.md) | A guest arrives long after a drain |
| [asan-confined](asan-confined.md) | The leak check of `-fsanitize=address` ended a confined process |
| [asan-loses-output](asan-loses-output.md) | A program built with `-fsanitize=address` failed at its exit |
| [atomic-beside-script](atomic-beside-script.md) | An instruction on shared memory gives a wrong value |
| [attach-in-return](attach-in-return.md) | Pages on their way home landed in a System V segment |
| [baseline-change-strands-job](baseline-change-strands-job.md) | A change of `baseline` takes hosts away from running jobs |
| [became-read-only](became-read-only.md) | `access` for writing stayed true after a file system had become read-only |
| [begun-on-full-disk](begun-on-full-disk.md) | A job that began on a full disk was never recorded |
| [big-call-kills](big-call-kills.md) | A large write or read killed a guest on a host with little free memory |
| [big-call-small-home](big-call-small-home.md) | A guest that was larger than its home was killed for a call that its host could have carried |
| [big-reads](big-reads.md) | Large calls filled home's memory |
| [big-reads-fill-home](big-reads-fill-home.md) | Processes that came home for a large read were killed there |
| [big-results](big-results.md) | Blocked writes filled home's memory |
| [blocked-but-killed](blocked-but-killed.md) | A process died of a signal that it had blocked |
| [blocked-runner](blocked-runner.md) | A guest that kept blocking its runner took the owner's core |
| [blocked-writes-fill-home](blocked-writes-fill-home.md) | Blocked writes together filled a home |
| [body-beside-replay](body-beside-replay.md) | A body woke from its host's pause and ran beside its replay |
| [born-on-drained-host](born-on-drained-host.md) | New guests are born on a drained host |
| [borrowed-for-receipt](borrowed-for-receipt.md) | A resumed `recvmmsg` or `recvmsg` borrows bytes below the stack |
| [borrowed-stack](borrowed-stack.md) | A resumed call borrowed bytes below the stack |
| [brake-loses-sigcont](brake-loses-sigcont.md) | A SIGCONT at the brake's page fault named the keeper as its sender, or was lost |
| [brake-undoes-stop](brake-undoes-stop.md) | A growing process at home can lose a SIGSTOP that comes just after a SIGCONT |
| [brief-job-between-daemons](brief-job-between-daemons.md) | A brief job that ended between two daemons was never logged |
| [buffer-changed-in-read](buffer-changed-in-read.md) | A read that failed with EFAULT lost its bytes |
| [buffer-lost-to-brk](buffer-lost-to-brk.md) | A guest's waiting read loses its bytes if another thread's `brk` takes its buffer away |
| [busy-writers](busy-writers.md) | Threads that kept writing starved their younger siblings |
| [byte-shifter-test](byte-shifter-test.md) | A test forbade a move that roam has to make |
| [cache-blocks-unmount](cache-blocks-unmount.md) | A file system that a guest had read could not be unmounted |
| [cache-in-memory](cache-in-memory.md) | Guests were not put on the disk of a host whose cache is on tmpfs |
| [cached-input-kills](cached-input-kills.md) | Runners' file caches filled a host |
| [cached-input-refuses-lease](cached-input-refuses-lease.md) | A process outside the job cannot take a write lease on a file that a guest has read and closed, until 20 s after the job's last guest |
| [callers-slower](callers-slower.md) | Workers that make many calls are sent away, and their job is slower than at home |
| [callers-stop-moves](callers-stop-moves.md) | Home was called saturated while its keeper was nearly idle |
| [cancelled-cpu-timer](cancelled-cpu-timer.md) | A CPU timer's signal came after the timer was cancelled |
| [cancelled-line](cancelled-line.md) | The shell got a line that had been cancelled, or that a confined job had changed |
| [chains-never-start](chains-never-start.md) | Processes were held for ever while a script looked at their progress |
| [child-signal-thread](child-signal-thread.md) | SIGCHLD went to an idle thread |
| [clock-after-suspend](clock-after-suspend.md) | After home's suspend, a guest's readings were ahead of home's clock |
| [clock-at-1970](clock-at-1970.md) | A clock at 1970 cut its node off |
| [closed-as-read-wakes](closed-as-read-wakes.md) | A read takes another file's bytes if its descriptor is replaced as it wakes |
| [closed-as-write-wakes](closed-as-write-wakes.md) | A small write went to another pipe if its descriptor was replaced as it woke |
| [closed-folder-hides-link](closed-folder-hides-link.md) | A closed subfolder hides a link from the check of a confined job |
| [closed-in-accept](closed-in-accept.md) | A resumed `accept` or `recvmsg` looks its descriptor up again |
| [closed-in-read](closed-in-read.md) | A resumed read looked its descriptor up again |
| [closed-in-write](closed-in-write.md) | A blocked write came up short if another thread closed its descriptor |
| [closed-input-not-replayed](closed-input-not-replayed.md) | A replay lacks an input that has not changed |
| [closed-read-faults](closed-read-faults.md) | A read failed with EFAULT, but had taken its bytes |
| [cluster-jobs-omits-home](cluster-jobs-omits-home.md) | `roam jobs --cluster` left homes out without a word |
| [confine-in-user-namespace](confine-in-user-namespace.md) | `--confine` refuses to start inside a user namespace |
| [confined-background-modes](confined-background-modes.md) | A background command of a confined shell is not stopped for setting the modes |
| [confined-doubles-return](confined-doubles-return.md) | A confined job's terminal doubles a carriage return now and then |
| [confined-drops-lock](confined-drops-lock.md) | A confined job lost its caller's lock |
| [confined-in-latin-folder](confined-in-latin-folder.md) | `--confine` failed in a folder whose name is not UTF-8 |
| [confined-in-tmp](confined-in-tmp.md) | A confined job lost what it wrote in its working folder |
| [confined-input-pipe](confined-input-pipe.md) | A confined job could write to its input |
| [confined-input-splits](confined-input-splits.md) | A confined job's related inputs came apart |
| [confined-job-control](confined-job-control.md) | A shell inside a confined job had no job control |
| [confined-lacks-tmpdir](confined-lacks-tmpdir.md) | A confined job keeps a `TMPDIR` that it cannot see |
| [confined-late-lock](confined-late-lock.md) | A lock that a confined job takes on an inherited input from outside its folders ends with the job, and does not pass to its caller |
| [confined-lengthens-returns](confined-lengthens-returns.md) | A confined job's terminal adds a return to a long run of them |
| [confined-link-lock](confined-link-lock.md) | A lock made of a link gave EACCES in a confined job |
| [confined-link-loop](confined-link-loop.md) | A link to itself kept every confined job from starting |
| [confined-loses-group](confined-loses-group.md) | A confined job cannot give a file one of its user's other groups |
| [confined-output-overtaken](confined-output-overtaken.md) | The next command's output can overtake a confined job's |
| [confined-outsiders](confined-outsiders.md) | A confined job had a hold on its user's other processes |
| [confined-pipe-reader-missed](confined-pipe-reader-missed.md) | A writer misses a confined reader during a shutdown |
| [confined-plain-bytes](confined-plain-bytes.md) | A confined job's characters with the byte 0x9a are shown as `?` |
| [confined-renices](confined-renices.md) | A confined job lowered the priority of its user's other processes |
| [confined-root-large-file](confined-root-large-file.md) | Root's confined job reads a large file under `/etc` that has been made private |
| [confined-root-size-limit](confined-root-size-limit.md) | Root's confined job died of SIGXFSZ under `ulimit -f` |
| [confined-root-uncovers](confined-root-uncovers.md) | Root's confined job read new secrets under /etc |
| [confined-spawn-renices](confined-spawn-renices.md) | A confined job cannot renice a child that it has just spawned |
| [confined-type-ahead](confined-type-ahead.md) | Lines that were typed ahead during a confined job were lost |
| [container-crash-spins](container-crash-spins.md) | The first process of a container repeated its crash for ever |
| [container-first-stops](container-first-stops.md) | A SIGSTOP from inside stopped the first process of a container |
| [continued-twice](continued-twice.md) | A process that was stopped just after a SIGCONT ran on |
| [copied-cpuinfo](copied-cpuinfo.md) | `cp /proc/cpuinfo` failed under `--cpus` |
| [copied-library](copied-library.md) | A program that reads code of the C library finds a patch there |
| [copied-up-map](copied-up-map.md) | On overlayfs, a mapping switched to the file's new copy |
| [copy-passes-size-limit](copy-passes-size-limit.md) | A `copy_file_range` that stops short by itself is taken up again if it meets a move |
| [copy-within-file](copy-within-file.md) | A copy within one file comes up short at an ignored signal or a move |
| [covered-mapping](covered-mapping.md) | Private memory that was mapped over a file left it mapped at home |
| [cpu-deadline-late](cpu-deadline-late.md) | A deadline on a CPU clock was late by the time spent away |
| [cpu-limit-awaited-twice](cpu-limit-awaited-twice.md) | SIGXCPU comes twice to a process that waits for it |
| [cpu-limit-warns-twice](cpu-limit-warns-twice.md) | SIGXCPU comes twice after a stay away |
| [cpu-timer-sender](cpu-timer-sender.md) | The signal of a CPU timer seemed to come from another process |
| [cpu-timer-twice](cpu-timer-twice.md) | A one-shot CPU timer fired twice |
| [cpus-outside-cpuset](cpus-outside-cpuset.md) | Under `--cpus`, `mpirun` finds no CPU in a narrow cpuset |
| [cpus-upset-pytorch](cpus-upset-pytorch.md) | The thread counts that `--cpus` sets upset PyTorch and Numba |
| [cpus-without-cores](cpus-without-cores.md) | The CPUs that `--cpus` adds are in no core, so `lscpu` and a recent GNU parallel miss them |
| [crash-floods-link](crash-floods-link.md) | A host's crash filled its home's link |
| [crash-kills-spawned](crash-kills-spawned.md) | A crash killed a child that another thread was spawning |
| [crashed-home-leaves-bodies](crashed-home-leaves-bodies.md) | A crashed home's frozen bodies stay on hosts for 16 hours |
| [crossed-failed-frame](crossed-failed-frame.md) | The SIGSEGV for a frame without room was lost |
| [crowded-arrival](crowded-arrival.md) | A guest was killed on its host while a sibling arrived |
| [ctrl-c-becomes-broken-pipe](ctrl-c-becomes-broken-pipe.md) | A script goes on after Ctrl-C, since its worker died of SIGPIPE |
| [ctrl-c-behind-hung-siblings](ctrl-c-behind-hung-siblings.md) | Workers that wait for a hung disk delay their siblings' handlers |
| [ctrl-c-behind-semaphore](ctrl-c-behind-semaphore.md) | A Ctrl-C can be overtaken by a post to a named semaphore |
| [ctrl-c-behind-store](ctrl-c-behind-store.md) | A delayed SIGINT was overtaken by its sender's later stores |
| [ctrl-c-beside-lock](ctrl-c-beside-lock.md) | A Ctrl-C can be overtaken by a store, in a process that uses named semaphores |
| [ctrl-c-breaks-pythons-pipe](ctrl-c-breaks-pythons-pipe.md) | A script goes on after Ctrl-C, since its Python worker met a broken pipe |
| [ctrl-c-busy-lock](ctrl-c-busy-lock.md) | Ctrl-C finds a worker at a lock that it uses without a pause |
| [ctrl-c-ends-make-late](ctrl-c-ends-make-late.md) | Ctrl-C takes 11 s to end make |
| [ctrl-c-hangs-pool](ctrl-c-hangs-pool.md) | Ctrl-C hung a Python pool |
| [ctrl-c-lost](ctrl-c-lost.md) | Held Python workers did not hear Ctrl-C |
| [ctrl-c-miscounted](ctrl-c-miscounted.md) | A delayed Ctrl-C was lost or doubled |
| [ctrl-c-misses-redirected-command](ctrl-c-misses-redirected-command.md) | Ctrl-C misses a command whose output is redirected |
| [ctrl-c-misses-shells-child](ctrl-c-misses-shells-child.md) | Ctrl-C missed the commands of held shells |
| [ctrl-c-overtaken](ctrl-c-overtaken.md) | A delayed SIGINT was overtaken by its sender's later writes |
| [ctrl-c-under-lock](ctrl-c-under-lock.md) | Ctrl-C came with an access under a lock, which then stayed taken |
| [cut-in-cached-read](cut-in-cached-read.md) | A cached read that races a truncation changes its buffer past its count |
| [cut-source-set-up](cut-source-set-up.md) | The fault matrix failed while it was setting up |
| [daemon-restart-in-outage](daemon-restart-in-outage.md) | A restart of home's daemon ended the wait for its hosts |
| [deleted-input-keeps-room](deleted-input-keeps-room.md) | A deleted input kept its room |
| [deleted-input-lingers](deleted-input-lingers.md) | A deleted cached file keeps its room, and its deletion is reported late |
| [deleted-scratch](deleted-scratch.md) | The keeper held every mapped file until the job ended |
| [deputy-shows-sockets](deputy-shows-sockets.md) | Two sockets show in the deputy for a moment |
| [detached-worker-dies](detached-worker-dies.md) | A held worker dies of a signal for a group that it would have left |
| [direct-read-tail](direct-read-tail.md) | A direct read at a file's end does not fill the rest of its last block |
| [directed-job-stays-off](directed-job-stays-off.md) | A job with `--on` does not return after a suspend |
| [doctor-misses-answer-ports](doctor-misses-answer-ports.md) | The doctor misses a firewall on ports 288 to 307 |
| [doctor-passes-wrong-settings](doctor-passes-wrong-settings.md) | The doctor passes settings with which no daemon can start |
| [doctor-unseats-first-machine](doctor-unseats-first-machine.md) | The doctor tells the first machine to remove its certificate |
| [doctor-waits-for-daemon](doctor-waits-for-daemon.md) | The doctor hangs with the daemon |
| [drain-beside-cut](drain-beside-cut.md) | A cut between two hosts keeps a drained guest frozen |
| [drain-keeps-directed-job](drain-keeps-directed-job.md) | A drain does not move a job with `--on` |
| [drain-kills-large-child](drain-kills-large-child.md) | A drain sends a fork home, where the child is killed |
| [drained-keeps-images](drained-keeps-images.md) | A drained host kept getting images |
| [drained-terminal](drained-terminal.md) | An ignored signal made `tcdrain` fail |
| [dropped-arguments-return](dropped-arguments-return.md) | Dropped pages of a guest's arguments come back |
| [dropped-from-below](dropped-from-below.md) | An `madvise` that began below the C library took a part of a patch away |
| [dropped-page-returns](dropped-page-returns.md) | A dropped page of a locked mapping came back |
| [dumping-guest-takes-input](dumping-guest-takes-input.md) | A guest that comes home to dump core still takes input |
| [earlier-filter-ignored](earlier-filter-ignored.md) | A seccomp filter from before `roam run` does not apply on a host |
| [earlier-sigpipe-dropped](earlier-sigpipe-dropped.md) | A SIGPIPE that natively came first is dropped |
| [empty-signal-stack](empty-signal-stack.md) | A signal stack of all zeros is refused after a move |
| [empty-wait-writes](empty-wait-writes.md) | A wait that found no child changed its `rusage` |
| [emulated-step-lost](emulated-step-lost.md) | A first single step that the runner carries out gives no SIGTRAP |
| [encrypted-unmap-comes-home](encrypted-unmap-comes-home.md) | Unmapping an encrypted file brings a recoverable guest home |
| [end-between-daemons](end-between-daemons.md) | A job that ended between two daemons was in neither the log nor the metrics |
| [ended-last-digit](ended-last-digit.md) | A job's `ended` changed when the daemon restarted |
| [endless-cpu-timer](endless-cpu-timer.md) | A CPU timer that was set to the longest time expired at a move |
| [endless-reserver](endless-reserver.md) | A job that keeps reserving home's memory holds another's large processes |
| [endless-start](endless-start.md) | Workers that read as they compute were taken to be starting for ever |
| [enrolled-anew-strands-job](enrolled-anew-strands-job.md) | A running job cannot spread once its home is enrolled anew |
| [evacuated-at-queue](evacuated-at-queue.md) | A shutdown took a guest out of a wait that others could see |
| [evacuated-in-fifo-open](evacuated-in-fifo-open.md) | While a guest has to leave its host, the other end can miss its wait at a named pipe or a message queue, and its lingering `close` ends. A named pipe's reader can also be missed while it leaves home for lack of memory |
| [exec-adds-time](exec-adds-time.md) | User and system time exceeded the CPU clock after an exec away |
| [exec-after-suspend](exec-after-suspend.md) | Time ran backward across an `exec` after home had been suspended |
| [exec-beside-slow-spawn](exec-beside-slow-spawn.md) | A large guest is killed for an exec beside a slow spawn |
| [exec-cpu-clock](exec-cpu-clock.md) | CPU clocks fell at an `exec` away |
| [exec-cpu-timer](exec-cpu-timer.md) | CPU timers were lost in an exec |
| [exec-in-map](exec-in-map.md) | An exec was killed because another thread had just mapped a file |
| [exec-kills-spawned](exec-kills-spawned.md) | An exec killed a child that another thread was spawning |
| [exec-takes-registers](exec-takes-registers.md) | A set-uid program got the registers of the thread that it replaced |
| [exit-in-move-time](exit-in-move-time.md) | `wait4` left out the time away of a child that ended in a move |
| [exit-signal](exit-signal.md) | A threaded child with an unusual exit signal killed its whole job |
| [exit-signal-kills](exit-signal-kills.md) | A child's exit signal could end its keeper |
| [expired-host-goes-on](expired-host-goes-on.md) | A host whose certificate had expired went on working |
| [false-137](false-137.md) | A job that ended on a full disk was later listed as killed |
| [family-on-disk](family-on-disk.md) | A family that has been on the disk may no longer fit anywhere |
| [fast-owner](fast-owner.md) | An owner who takes memory at the machine's speed kills a guest |
| [fatal-signal-overtakes-handler](fatal-signal-overtakes-handler.md) | A fatal signal overtakes the handler of an earlier one |
| [filter-ignored-away](filter-ignored-away.md) | A guest's seccomp filter does not apply on its host |
| [filter-kills-in-move](filter-kills-in-move.md) | A move kills a program that was started under a seccomp filter |
| [filter-trial-ends-namespace](filter-trial-ends-namespace.md) | The trial of a filter uses up a new namespace for PIDs |
| [filtered-parent-time](filtered-parent-time.md) | A subreaper was not told of the time away of a zombie whose parent had a seccomp filter |
| [filtered-pidfd-wait](filtered-pidfd-wait.md) | `waitpid` found nothing after a pidfd was readable, in a parent with a seccomp filter of its own |
| [filtered-reader](filtered-reader.md) | A reader with a seccomp filter of its own missed the CPU time used away |
| [first-departure](first-departure.md) | A job's first move cut short the waits of its other processes |
| [first-step-lost](first-step-lost.md) | The first single step on a host gives no SIGTRAP |
| [first-zombie-time](first-zombie-time.md) | The `stat` of a zombie whose parent is outside the job lacked the time away |
| [flagged-write-cut-short](flagged-write-cut-short.md) | A move cut a `pwritev2` that had a flag |
| [flooded-link](flooded-link.md) | A healthy host was taken for silent while its link was flooded |
| [follower-ends-at-reload](follower-ends-at-reload.md) | `roam events --follow` fails at each reload |
| [fork-after-kill](fork-after-kill.md) | A child outlived a signal to its group |
| [fork-on-disk](fork-on-disk.md) | A guest on the disk stood still at a fork |
| [forked-again](forked-again.md) | `MADV_DOFORK` away did not reach the deputy |
| [forks-beside-cut](forks-beside-cut.md) | Forked workers cannot move between hosts that are cut off from each other |
| [former-state-drains](former-state-drains.md) | A former folder of state revives a drain |
| [full-beside-large-spinner](full-beside-large-spinner.md) | A process that filled its home was held beside a large sibling |
| [full-beside-spinner](full-beside-spinner.md) | A process that filled its home was held for as long as a sibling computed |
| [full-disk-host](full-disk-host.md) | A host that failed every move was chosen for ever |
| [grant-overtakes-mapping](grant-overtakes-mapping.md) | A grant overtook a change to a mapped file |
| [granted-core-idle](granted-core-idle.md) | A core that was granted to callers stayed nearly idle |
| [growers-wait](growers-wait.md) | Held processes that would grow got next to no turns |
| [growing-sibling](growing-sibling.md) | A held program did not act on SIGTERM while another of its threads was growing |
| [grown-in-return](grown-in-return.md) | A guest that had just grown overfilled its home when it returned |
| [growth-after-upgrade](growth-after-upgrade.md) | A guest that grows after a restart into another protocol hangs or is killed |
| [growth-beside-hung-daemon](growth-beside-hung-daemon.md) | A guest that grows while its host's daemon hangs is sent home and killed |
| [growth-in-move](growth-in-move.md) | A process that grew during its move got a sibling killed |
| [growth-without-daemon](growth-without-daemon.md) | A guest that grew on a host without a daemon was sent home and killed |
| [guarded-signal-stack](guarded-signal-stack.md) | Write-protecting a signal stack ended a process by SIGPWR |
| [guests-arguments](guests-arguments.md) | A host's users could read guests' command lines |
| [guests-hidden-after-upgrade](guests-hidden-after-upgrade.md) | A host shows no guests after a restart into another protocol |
| [half-stored](half-stored.md) | Half of a store that faulted reached a shared file |
| [handler-after-ignored](handler-after-ignored.md) | An ignored signal can reach a handler that is set just after it was sent |
| [handler-cuts-device-read](handler-cuts-device-read.md) | A handler cuts a guest's reads of a device short |
| [handler-fails-ready-calls](handler-fails-ready-calls.md) | A handler fails a guest's writes to a terminal |
| [handler-in-return-overtaken](handler-in-return-overtaken.md) | A call overtakes the handler of a signal that came during a move |
| [handler-in-vdso](handler-in-vdso.md) | A handler returned into the middle of a redirected vDSO |
| [harmless-filter-pins](harmless-filter-pins.md) | A filter that no ordinary move touches keeps a job at home |
| [hashing-test](hashing-test.md) | A test of hashing keepers no longer made them hash |
| [heir-reads-commands](heir-reads-commands.md) | The next holder of a name got the last one's command lines |
| [held-cpu-timer](held-cpu-timer.md) | A process that had been held never handled its CPU timer's signal |
| [held-dies-at-core-limit](held-dies-at-core-limit.md) | A held newborn died of a signal under --max-cores |
| [held-dies-of-real-time](held-dies-of-real-time.md) | A held newborn dies of a real-time signal |
| [held-for-a-dead-host](held-for-a-dead-host.md) | A held process that was to go to a dead host could not be woken |
| [held-gets-old-value](held-gets-old-value.md) | A held process got an old signal's value |
| [held-ignorer-terminated](held-ignorer-terminated.md) | Held children die of a SIGTERM that they would have ignored |
| [held-outruns-kill](held-outruns-kill.md) | A held process with threads outran a fatal signal |
| [held-parent-set-up](held-parent-set-up.md) | A test of held parents waited in vain for parents to be held |
| [held-reads-later-input](held-reads-later-input.md) | A held process reads the next one's input |
| [held-sleeper-dies](held-sleeper-dies.md) | A held process died of a signal that came seconds after its birth |
| [held-state-lock](held-state-lock.md) | Any user could keep the daemon from starting |
| [held-takes-other-code](held-takes-other-code.md) | A held process takes a kill as SI_QUEUE |
| [held-with-filter](held-with-filter.md) | A program's own seccomp filter killed it when it was held |
| [held-worker-outlives-parent](held-worker-outlives-parent.md) | A held worker outlives the parent that it asks to die with |
| [holders-without-daemon](holders-without-daemon.md) | A replay gave up while the holders of its image had no daemons |
| [home-filled-at-once](home-filled-at-once.md) | Processes that fill their home at one instant were killed |
| [host-disk-stall](host-disk-stall.md) | A stalled disk on a healthy host cost a job all its guests there |
| [hung-child-ring](hung-child-ring.md) | A parent that waits through an io_uring is told of SIGKILL |
| [hung-disk-link](hung-disk-link.md) | A symbolic link on a hung disk stopped a whole job |
| [hung-disk-loss](hung-disk-loss.md) | A loss during a read from a stalled disk was SIGKILL |
| [hung-disk-signal](hung-disk-signal.md) | A fatal signal waited for a hung local disk |
| [hung-first-process](hung-first-process.md) | A job's first process gets the wrong status if it is killed while a file server hangs |
| [hung-folder-stops-node](hung-folder-stops-node.md) | A hung server behind `read_only` stops revocations and the daemon |
| [hung-identity](hung-identity.md) | A stall of a host's `/etc/roam` cost its guests their lives |
| [hung-identity-at-home](hung-identity-at-home.md) | A stall of home's `/etc/roam` froze its jobs |
| [hung-identity-at-start](hung-identity-at-start.md) | A hung disk under /etc/roam let no job begin |
| [hung-lookup-stops-node](hung-lookup-stops-node.md) | A thread that looks at a hung folder keeps its process from exiting |
| [hung-server-job](hung-server-job.md) | One process that waited for a hung server stalled its whole job |
| [hung-server-loss](hung-server-loss.md) | A lost process hung for as long as a file server did |
| [hung-server-return](hung-server-return.md) | A return home waits for a hung file server |
| [hung-server-signal](hung-server-signal.md) | A process that waited for a hung file server did not die of a fatal signal |
| [hung-server-status](hung-server-status.md) | A fatal signal cannot end a traced thread's wait with the right status |
| [hungry-parents](hungry-parents.md) | Parents that take much memory on their way to a lost child overfill their home |
| [ignored-behind-shield](ignored-behind-shield.md) | An ignored signal stayed pending for the process, and killed it later |
| [ignored-outlives-exec](ignored-outlives-exec.md) | An ignored signal outlived an exec |
| [ignored-seen-pending](ignored-seen-pending.md) | An ignored signal showed as pending |
| [ignored-twice-hangs](ignored-twice-hangs.md) | A wait with a mask of its own spun on a pending signal |
| [ignored-twice-kills](ignored-twice-kills.md) | An ignored signal that was pending twice killed its process later |
| [ignored-twin-dropped](ignored-twin-dropped.md) | An ignored signal that is pending twice is dropped twice |
| [image-at-paused-home](image-at-paused-home.md) | A pause of home destroyed the image that home kept |
| [image-on-drained-holder](image-on-drained-holder.md) | No replay began while the holders of its image were drained |
| [inherited-signal-kills-helper](inherited-signal-kills-helper.md) | An inherited signal kills a script's first command |
| [interrupted-direct-read](interrupted-direct-read.md) | A read that a FUSE server gave up came back short |
| [interrupted-make-keeps-targets](interrupted-make-keeps-targets.md) | An interrupted make keeps unfinished targets |
| [interrupted-mkdir](interrupted-mkdir.md) | An ignored signal told a FUSE server to give up a call on a path |
| [interrupted-sync](interrupted-sync.md) | An ignored signal made a FUSE server give an `fsync` up |
| [interruptible-among-threads](interruptible-among-threads.md) | A FUSE server gave a close up, though its caller had the ignored signals blocked |
| [interruptible-exec](interruptible-exec.md) | An ignored signal made a FUSE server give up the close that `exec` makes |
| [interruptible-range](interruptible-range.md) | An ignored signal made a FUSE server give up a close by `close_range` |
| [interruptible-read](interruptible-read.md) | An ignored signal makes a read of a FUSE file fail in a threaded process |
| [interruptible-server](interruptible-server.md) | A move or an ignored signal made a FUSE server give a write or a close up |
| [joblib-exit-hangs](joblib-exit-hangs.md) | A joblib script did not end if some of its workers had been held |
| [jobs-fill-home](jobs-fill-home.md) | Jobs that filled their home together were killed |
| [join-loses-answer](join-loses-answer.md) | A cut during `roam join` spent the token and the name |
| [joined-threads-unrecovered](joined-threads-unrecovered.md) | A replay differed in a thread's exit |
| [jumps-fill-home](jumps-fill-home.md) | A handler that left by `siglongjmp` let a held process fill its home |
| [keeper-descriptors](keeper-descriptors.md) | A keeper without descriptors dropped calls |
| [keeper-error](keeper-error.md) | A process that was killed after an error of the keeper's left no record |
| [kept-input-fills-disk](kept-input-fills-disk.md) | Inputs that were kept for a replay filled the disk |
| [kept-input-refuses-lease](kept-input-refuses-lease.md) | A lease was refused under `--recover` |
| [kept-on-server](kept-on-server.md) | A folder on a file server could not be removed |
| [kept-stat-file](kept-stat-file.md) | A reader that kept `/proc/PID/stat` open, and a zombie's other files, lacked the time away |
| [kill-after-upgrade](kill-after-upgrade.md) | `roam kill` could not end a job from before an upgrade |
| [kill-behind-stop](kill-behind-stop.md) | `roam kill` leaves a job stopped if its stop was still under way |
| [kill-hits-later-child](kill-hits-later-child.md) | `roam kill` signals children that are born seconds later |
| [kill-misses-child](kill-misses-child.md) | `roam kill` missed a child of `posix_spawn` |
| [kill-misses-shells-command](kill-misses-shells-command.md) | `roam kill` leaves held scripts to run their commands |
| [kill-processes-source](kill-processes-source.md) | In the fault matrix, processes went on whose bodies had been killed |
| [killed-at-signal-limit](killed-at-signal-limit.md) | A real-time signal ended a threaded process wrongly at `RLIMIT_SIGPENDING` |
| [killed-but-renames](killed-but-renames.md) | A threaded process that was killed from outside its job could still change files |
| [killed-but-stores](killed-but-stores.md) | A threaded process that was killed from outside its job can still store to shared memory |
| [killed-but-succeeds](killed-but-succeeds.md) | A process that had been sent SIGTERM exited with 0 |
| [killed-but-writes](killed-but-writes.md) | A threaded process that was killed from outside its job could still write |
| [killed-in-fork](killed-in-fork.md) | A child was killed with a parent that was making it |
| [killed-in-recall-takes-input](killed-in-recall-takes-input.md) | A guest that is killed on its way home for `recvmmsg` still takes input |
| [killed-in-return-splices](killed-in-return-splices.md) | A process that is killed during its return still splices |
| [killed-in-return-takes-input](killed-in-return-takes-input.md) | A process that is killed during its return still takes input |
| [killed-in-short-move-takes-input](killed-in-short-move-takes-input.md) | A process that is killed in a short move to a host still takes input |
| [killed-leaving-takes-input](killed-leaving-takes-input.md) | A process that is killed as it leaves still takes input |
| [killed-zombie-time](killed-zombie-time.md) | The first thread of a zombie that was killed away lacked its CPU time |
| [killpg-misses-held-worker](killpg-misses-held-worker.md) | `killpg` misses a held worker that makes its own group |
| [knock-elsewhere](knock-elsewhere.md) | A member could have a host knock at other addresses |
| [label-size](label-size.md) | Asking one security module for a label's size failed away |
| [lagging-logged-time](lagging-logged-time.md) | Under `--recover`, `time()` still turned to the next second 20 ms late |
| [lagging-time](lagging-time.md) | `time()` turned to the next second 20 ms late |
| [large-digest](large-digest.md) | A starved runner took a large call's digest without renewing its lease |
| [large-growers-wait](large-growers-wait.md) | Held processes that would together fill their home get next to no turns |
| [large-private-map-kills](large-private-map-kills.md) | A large writable private mapping ends a guest that does not fit its home |
| [large-write-fills-home](large-write-fills-home.md) | One large write under `--recover` fills a small home |
| [largest-growers-wait](largest-growers-wait.md) | Held processes waited although their home had room for all of them |
| [last-memory-hang](last-memory-hang.md) | One large simulation was held for ever on an idle home |
| [late-child-handler](late-child-handler.md) | A threaded parent never got its SIGCHLD |
| [late-child-survives](late-child-survives.md) | A child is born after its threaded parent's kill, and runs on |
| [late-growers-fill-home](late-growers-fill-home.md) | Turns filled home before the workers' last growth |
| [late-growth](late-growth.md) | A guest that grew fast was killed |
| [late-sample-kills](late-sample-kills.md) | One late sample left two processes unable to finish, and one was killed |
| [late-sampled-growth](late-sampled-growth.md) | Workers that grew at home by other means than `mmap` were killed |
| [late-signal-cuts-sleep](late-signal-cuts-sleep.md) | A delayed signal ends a sleep that began long after it was sent |
| [late-signal-slept-through](late-signal-slept-through.md) | Python sleeps through a signal that an outage has delayed |
| [late-unblocked-signal](late-unblocked-signal.md) | A thread ran on before the handlers of signals that it had unblocked |
| [later-signal-wins](later-signal-wins.md) | A signal that closely followed a fatal one took its place |
| [layout-ignored-away](layout-ignored-away.md) | A guest's addresses are random under `setarch -R` |
| [leaps-fill-home](leaps-fill-home.md) | A handler that leaves by a jump without a call lets a held process fill its home |
| [lent-file-stale](lent-file-stale.md) | A guest read old bytes of a lent file |
| [lent-page-left-behind](lent-page-left-behind.md) | A page that is lent to a pipe stays behind in a move |
| [lent-pidfd-wait](lent-pidfd-wait.md) | `waitpid` can find nothing after a pidfd from another process was readable |
| [library-changed-on-server](library-changed-on-server.md) | A library that is rewritten on a server shows old bytes for 250 ms |
| [library-replaced-on-server](library-replaced-on-server.md) | A guest dies when its library is replaced on a FUSE server |
| [limit-below-deferred-open](limit-below-deferred-open.md) | A lowered hard limit on descriptors can end a guest |
| [limited-deferred-map](limited-deferred-map.md) | `ulimit -d` killed a guest that mapped files |
| [limited-from-outside](limited-from-outside.md) | A guest whose limit another process had lowered could not come home |
| [limited-from-shell](limited-from-shell.md) | A guest whose limit was lowered from outside its job could not come home (**partly open**) |
| [lingering-socket](lingering-socket.md) | A socket that lingered stalled its whole job |
| [link-awaits-top-link](link-awaits-top-link.md) | A confined job's link leads out once its user has made the link that it names |
| [linked-upgrade-ignored](linked-upgrade-ignored.md) | An upgrade by a symbolic link is ignored |
| [loan-sets-atime](loan-sets-atime.md) | A loan set the time of last access |
| [locked-folder-still-read](locked-folder-still-read.md) | A file that a guest has read and closed stays readable after its encrypted folder is locked |
| [locked-memory-kills](locked-memory-kills.md) | Locked memory above its limit could not come home |
| [locked-zeros-not-resident](locked-zeros-not-resident.md) | Locked pages of zeros are not resident after a move |
| [log-unwritten](log-unwritten.md) | A job was not told that its logs could not be written |
| [logging-worker-dies-unready](logging-worker-dies-unready.md) | A worker that opens a log dies before its handler |
| [long-job-status](long-job-status.md) | A long job that had ended well was listed as killed after a power cut |
| [long-losses-forgotten](long-losses-forgotten.md) | Losses with long commands dropped out of the list |
| [long-options](long-options.md) | Very long options hung `roam run`, or left files behind |
| [long-reason](long-reason.md) | A host's reason had no limit at home |
| [long-socket-hosts-nothing](long-socket-hosts-nothing.md) | A node with a long `socket` takes no guest |
| [long-suspend](long-suspend.md) | A home that was suspended for over ten minutes lost its guests |
| [look-memory-hangs](look-memory-hangs.md) | The memory that is kept for waking parents could hang a job that fits |
| [loopback-scan](loopback-scan.md) | A home could learn what listens on a host's loopback |
| [loss-hidden-by-reload](loss-hidden-by-reload.md) | A reload on a full disk hides the losses of a running job |
| [loss-told-in-output](loss-told-in-output.md) | Word of a loss lands in the job's output |
| [loss-untold-after-upgrade](loss-untold-after-upgrade.md) | After a restart into another protocol, losses are not logged or counted |
| [losses-left-out](losses-left-out.md) | `roam events --lost` left losses out without a word |
| [losses-on-full-disk](losses-on-full-disk.md) | A job that ends on a full disk never records its last losses |
| [lost-body-runs-on](lost-body-runs-on.md) | A body that home had given up ran on after its host's pause |
| [lost-breakpoint](lost-breakpoint.md) | A breakpoint instruction raised no SIGTRAP |
| [lost-command](lost-command.md) | The command on record for a lost process gave another answer |
| [lost-command-altered](lost-command-altered.md) | The command for a lost process ran on other input |
| [lost-command-misnamed](lost-command-misnamed.md) | The command of a lost process can run another program |
| [lost-command-misread](lost-command-misread.md) | Bash misreads the first word of a lost process's command |
| [lost-fork-reruns-job](lost-fork-reruns-job.md) | The command on record for a lost fork ran its whole job again |
| [low-water-cut-short](low-water-cut-short.md) | A move or an ignored signal cut a read below its low-water mark |
| [low-water-recvmsg](low-water-recvmsg.md) | A move or an ignored signal can end a `recvmsg` with fewer bytes than its socket's `SO_RCVLOWAT` |
| [low-water-through-stop](low-water-through-stop.md) | A `recvmsg` below its low-water mark waits on after a stop |
| [machine-preloads-thread](machine-preloads-thread.md) | A thread from `/etc/ld.so.preload` makes `roam run` refuse |
| [main-thread-signal](main-thread-signal.md) | A process's signal went to another thread than Linux would have chosen |
| [manual-commands-crawl](manual-commands-crawl.md) | Short commands crawl under a full `--max-cores` |
| [manual-ignores-max-cores](manual-ignores-max-cores.md) | A manual node ignored `--max-cores` |
| [manual-short-tasks-pass-limit](manual-short-tasks-pass-limit.md) | Short tasks pass `--max-cores` on a manual node |
| [many-losses](many-losses.md) | The oldest losses dropped out of `roam events --lost` |
| [many-small-maps-on-server](many-small-maps-on-server.md) | Small mapped files on FUSE slow every call |
| [many-stat-files](many-stat-files.md) | A monitor used up its room for seccomp filters |
| [many-windows](many-windows.md) | A keeper's marks in a mapped file had no limit |
| [mapped-both-ways](mapped-both-ways.md) | A private mapping missed stores through a shared one |
| [mapped-files-unlisted](mapped-files-unlisted.md) | A guest's `maps` and `map_files` disagree |
| [mask-in-flood](mask-in-flood.md) | During a flood of ignored signals, a handler ran with that signal blocked |
| [memory-by-creat](memory-by-creat.md) | A write to memory that was opened by creat was lost |
| [memory-holder-leaves](memory-holder-leaves.md) | A write to a guest's memory is lost if the writer left first |
| [memory-holder-leaves-first](memory-holder-leaves-first.md) | A write to a guest's memory is lost if its writer left home first |
| [memory-holder-unsearched](memory-holder-unsearched.md) | A write to a guest's memory is lost if its holder has many descriptors |
| [memory-reached-unseen](memory-reached-unseen.md) | Some opens of a guest's memory still lead to its deputy |
| [memory-written-from-home](memory-written-from-home.md) | A write through /proc/PID/mem went to the deputy |
| [mergeable-hangs-move](mergeable-hangs-move.md) | Mergeable memory hangs a move |
| [metrics-miss-users](metrics-miss-users.md) | The metrics count the waiting work of twelve users only |
| [metrics-name-users](metrics-name-users.md) | The page of metrics named users |
| [mincore-into-shared](mincore-into-shared.md) | `mincore` cannot write to shared memory on a host |
| [missed-wakeup](missed-wakeup.md) | A process slept through a semaphore that became zero |
| [mixed-read-buffer](mixed-read-buffer.md) | A read into a mostly shared buffer was held for memory that it did not need |
| [move-before-verdict](move-before-verdict.md) | A process moved to a host just before that was declared lost |
| [move-drives-terminal](move-drives-terminal.md) | An error could carry a user's escape sequences to root's terminal |
| [move-undoes-requeue](move-undoes-requeue.md) | A move undoes a futex requeue |
| [moved-cuts-linger](moved-cuts-linger.md) | A move ends a lingering close |
| [moved-identity-expires-job](moved-identity-expires-job.md) | A change of `identity` keeps renewals from running jobs |
| [moved-in-fifo-open](moved-in-fifo-open.md) | A move hides a process that waits to open a named pipe |
| [moved-loses-message](moved-loses-message.md) | A move takes a receiver out of its message queue |
| [moved-read-drops-write](moved-read-drops-write.md) | A write was lost after a move during a read from FUSE |
| [moved-read-skips-call](moved-read-skips-call.md) | A call was skipped after a move during a read from FUSE |
| [moved-state-ends-job](moved-state-ends-job.md) | A running job counted as killed once its file had been copied |
| [moved-state-forgets-loss](moved-state-forgets-loss.md) | A job's losses are forgotten after its state folder has been moved |
| [moved-state-undrains](moved-state-undrains.md) | A reload that changes `state` ends a drain |
| [moved-waiter-unrecovered](moved-waiter-unrecovered.md) | A semaphore's waiter that had been moved could not be replayed |
| [mutual-reach](mutual-reach.md) | Two MPI ranks that read each other during their moves hung |
| [name-twice-after-restore](name-twice-after-restore.md) | A restored first machine can give out the name of a member that is off |
| [name-twice-among-many](name-twice-among-many.md) | A restored first machine gives out a name although a member that is up has met its holder |
| [named-threads-forgotten](named-threads-forgotten.md) | Signals went to wrong threads once the table of names had been full |
| [narrow-host-idle](narrow-host-idle.md) | A host with fewer cores than a process's threads was never used |
| [needed-home-too-small](needed-home-too-small.md) | A guest that was larger than its home came there for a call |
| [needless-return-kills](needless-return-kills.md) | New reasons to come home kill a large guest |
| [nested-confine](nested-confine.md) | Confinement or a list of hosts was dropped without a word |
| [nested-on-home](nested-on-home.md) | `--on home` was refused inside a job that had it |
| [nested-run-stays-home](nested-run-stays-home.md) | What a guest starts with `roam run` stays at home for good |
| [nested-site-defaults](nested-site-defaults.md) | An inner `roam run` ignored the site's `confine` and `hosts` |
| [nested-without-environment](nested-without-environment.md) | `env -i` gets an inner `roam run` past the site's settings |
| [newest-mapping-unseen](newest-mapping-unseen.md) | `/proc/PID/maps` lacked a guest's newest mapping |
| [nfs4-acl](nfs4-acl.md) | A file that an NFSv4 ACL denied to one user counted as public |
| [no-body-on-disk](no-body-on-disk.md) | Two tests of `placement::disk` found no body |
| [no-changing-places](no-changing-places.md) | A process that has to come home does not change places with a sibling |
| [no-disk-kills](no-disk-kills.md) | Guests were not put on the disk of a host with other settings |
| [no-later-images](no-later-images.md) | A full home refused to keep later images |
| [noexec-map-kills](noexec-map-kills.md) | `mprotect` on a `noexec` mount stranded a guest |
| [nonblocking-open](nonblocking-open.md) | A non-blocking open at home can fail with EAGAIN |
| [numa-policy-lost](numa-policy-lost.md) | A move dropped the policy that `mbind` had set |
| [old-address-taken](old-address-taken.md) | A guest is lost if another machine gets its node's old address |
| [old-bytes-in-cut](old-bytes-in-cut.md) | A guest that nobody tells of a change reads old bytes |
| [old-daemon-keeps-names](old-daemon-keeps-names.md) | The old cluster's daemon writes its members back after `roam join` |
| [old-names-after-refounding](old-names-after-refounding.md) | A new cluster inherits the names of the old one |
| [old-position-shown](old-position-shown.md) | `lsof` showed an old position for as long as a guest made no call home |
| [old-roster-keeps-names](old-roster-keeps-names.md) | A roster of an earlier version passes its names to a new cluster |
| [one-use-handler-at-image](one-use-handler-at-image.md) | A handler for one use killed its process at an image |
| [one-use-handler-in-outage](one-use-handler-in-outage.md) | A handler for one use killed a process that could not run |
| [ordered-return-kills](ordered-return-kills.md) | `roam move PID home` overfilled home |
| [orphan-cpu-time](orphan-cpu-time.md) | A subreaper was not told of the time that its orphans had spent away |
| [orphan-starts-late](orphan-starts-late.md) | At home, the child of a parent that is killed in its fork starts late |
| [orphan-writes-memory](orphan-writes-memory.md) | An orphan's write to an inherited /proc/PID/mem was lost |
| [outage-without-address](outage-without-address.md) | A replay at home waited for home's address |
| [overdue-terminal](overdue-terminal.md) | A terminal's timeout did not end while another thread kept stopping |
| [overflow-hangs](overflow-hangs.md) | A process that overflowed its stack never ended |
| [overflowed-stack](overflowed-stack.md) | A SIGSEGV handler without room was started again and again |
| [own-cpu-refused](own-cpu-refused.md) | Under a small `--cpus`, binding to the CPU that `sched_getcpu` names can fail |
| [own-groups-miss-interrupt](own-groups-miss-interrupt.md) | Ctrl-C does not end ninja |
| [own-job-kills-guest](own-job-kills-guest.md) | A job's process took its home's last memory from a guest |
| [own-reads-uncounted](own-reads-uncounted.md) | `/proc/self/io` lacked a guest's latest reads |
| [own-sigio-late](own-sigio-late.md) | A write returned before the SIGIO that it had raised |
| [own-thread-count-ignored](own-thread-count-ignored.md) | Under `--cpus`, a script's own `OMP_NUM_THREADS` does not reach NumPy |
| [owner-share-near-limit](owner-share-near-limit.md) | The owner's share of his core is close to its limit |
| [owner-without-daemon](owner-without-daemon.md) | An owner's memory kills a guest while the host's daemon is down |
| [packed-home-kills](packed-home-kills.md) | Jobs that together outgrew their home had processes killed there |
| [paged-sparse](paged-sparse.md) | A guest with a huge, sparse mapping could not come back from the disk |
| [parent-on-disk](parent-on-disk.md) | A guest on the disk saw no lost child and ran no handler |
| [parents-pass-max-cores](parents-pass-max-cores.md) | Parents of four were never held for `--max-cores` |
| [parents-signal-kills-child](parents-signal-kills-child.md) | A child dies of a signal that was sent to its threaded parent during the fork |
| [partly-regrown-map](partly-regrown-map.md) | Changed pages of a private mapping outlived a truncation that did not empty the file |
| [passed-stat-file](passed-stat-file.md) | A reader that got `/proc/PID/stat` over a socket was not shown the time away |
| [patched-code](patched-code.md) | A program crashed after it had copied or dropped patched code |
| [pause-loses-call](pause-loses-call.md) | A stop of a runner lost a guest's call |
| [paused-guest-gets-no-image](paused-guest-gets-no-image.md) | A paused guest got no new image when its holders went |
| [paused-link-seems-idle](paused-link-seems-idle.md) | A pause of home ends a link that is in use |
| [paused-replay-hangs](paused-replay-hangs.md) | A stalled replay hung for good after a pause of its host |
| [paused-runner-test](paused-runner-test.md) | A test of a paused host failed once |
| [pidfd-waitpid](pidfd-waitpid.md) | `waitpid` found nothing although the child's pidfd was readable |
| [pinned-by-sibling](pinned-by-sibling.md) | Under `--recover`, a file that a guest has unmapped stays open until its next image, so another process cannot lease it, or free its room on a roomy disk |
| [piped-question](piped-question.md) | A confined job can ask the terminal emulator a question through a pipe |
| [planted-link](planted-link.md) | A link that a confined job has left leads its user's shell outside |
| [playbook-skips-failed-install](playbook-skips-failed-install.md) | The playbook does not repeat an installation that has failed |
| [poisoned-cache](poisoned-cache.md) | One home could change a library that another home's job had mapped |
| [populate-kills](populate-kills.md) | `MAP_POPULATE` got a process killed |
| [populated-map-changes](populated-map-changes.md) | A populated mapping followed its file |
| [populated-map-kills](populated-map-kills.md) | A large guest is killed for MAP_POPULATE or mprotect of a file |
| [power-cut-status](power-cut-status.md) | A job that had ended well was listed as killed after a power cut |
| [preload-lost-in-upgrade](preload-lost-in-upgrade.md) | During an upgrade a job ran without its `LD_PRELOAD` |
| [preloaded-thread-refused](preloaded-thread-refused.md) | A preloaded library's thread had every job refused |
| [printing-threads-setup](printing-threads-setup.md) | The set-up of `printing-threads-lost` could wait for words that never came |
| [private-mount](private-mount.md) | A program on a private FUSE mount stayed at home |
| [proc-cpu-time](proc-cpu-time.md) | `/proc/PID/stat` left out the time away for a reader at home |
| [profile-wrong-thread](profile-wrong-thread.md) | A profiler's signals all went to the main thread |
| [protection-in-return](protection-in-return.md) | A protection that is given back during a return gives EFAULT |
| [purge-beside-mounted-cache](purge-beside-mounted-cache.md) | A purge fails if the cache is a mount point, and leaves the node's key |
| [purge-leaves-named-folders](purge-leaves-named-folders.md) | A purge leaves the folders that the settings name |
| [queued-in-crowd](queued-in-crowd.md) | Queued signals back up on crowded nodes |
| [quit-in-outage](quit-in-outage.md) | SIGQUIT did not end a process during an outage |
| [racing-replay-gives-up](racing-replay-gives-up.md) | A hopeless replay of racing threads took minutes to end |
| [random-into-stale](random-into-stale.md) | `getrandom` came up short at the edge of a stale mapping |
| [random-threads-differ](random-threads-differ.md) | A transcript of `random_threads` differed once at home |
| [random-under-timer](random-under-timer.md) | A long getrandom never ends under a timer |
| [reached-in-outage](reached-in-outage.md) | In an outage, process_vm_readv was made on the deputy |
| [read-into-mapping](read-into-mapping.md) | A large read into a file's mapping was held for as long as a sibling computed |
| [read-only-loses-to-default](read-only-loses-to-default.md) | A default made a `--read-only` folder writable |
| [read-only-moved-aside](read-only-moved-aside.md) | A job could move a read-only folder aside |
| [read-only-run-takes-no-guest](read-only-run-takes-no-guest.md) | A host with a read-only `/run` takes no guest |
| [read-only-second-link](read-only-second-link.md) | A job could replace the second link on a read-only path |
| [read-over-own-vectors](read-over-own-vectors.md) | A `readv` over its own vectors went wrong |
| [read-past-count](read-past-count.md) | A read changed its buffer past its count |
| [read-past-mapped-end](read-past-mapped-end.md) | A read into a mapping that reaches past its file loses bytes |
| [reader-goes-to-and-fro](reader-goes-to-and-fro.md) | A reader that computes a little moves to and fro |
| [reader-stays-on-slow-host](reader-stays-on-slow-host.md) | A guest that only read a lent file never came home on a slower machine |
| [reading-pool-stays-home](reading-pool-stays-home.md) | A pool whose tasks read files stays at home for 25 s |
| [recalled-grower](recalled-grower.md) | A parent that had just grown was frozen for its whole return |
| [recalled-large-writer](recalled-large-writer.md) | A parent that has written much of a stale mapping sees a lost child late |
| [recalled-parent](recalled-parent.md) | A large parent that had to come home saw its lost child late |
| [recalled-writer](recalled-writer.md) | A large parent whose writable mapping was stale saw a lost child late |
| [receipt-in-pieces](receipt-in-pieces.md) | The rest of a `recvmsg` with control messages does not always end as the whole call would |
| [recovered-cpu-time](recovered-cpu-time.md) | `/proc/PID/stat` fell to the deputy's time while a host was silent |
| [recovered-waiter-stalls](recovered-waiter-stalls.md) | A waiter that is recovered at home stops growing |
| [recovery-after-upgrade](recovery-after-upgrade.md) | After a restart into another protocol, a lost process neither recovers nor ends |
| [recovery-at-drained-home](recovery-at-drained-home.md) | A drained home refused its own replays |
| [recovery-on-full-disk](recovery-on-full-disk.md) | A loss was final while home's disk was full |
| [recovery-without-room](recovery-without-room.md) | A process was not recovered if memory was full for a moment |
| [recvmmsg-hangs](recvmmsg-hangs.md) | A `recvmmsg` that had timed out was made again |
| [refused-futex](refused-futex.md) | A long futex wait that Linux refuses was carried out |
| [refused-lock-waits](refused-lock-waits.md) | An `mlock` that is bound to fail waits for room |
| [refused-map-strands](refused-map-strands.md) | A failed `MAP_FIXED` stranded a guest |
| [refused-socket-hides-daemon](refused-socket-hides-daemon.md) | A refused change of `socket` hides the daemon |
| [refused-type-ahead](refused-type-ahead.md) | Lines typed ahead during a confined job are lost where the kernel refuses `TIOCSTI` |
| [regrown-from-outside](regrown-from-outside.md) | Changed pages outlive a truncation by a process outside the job |
| [regrown-map](regrown-map.md) | Changed pages of a private mapping outlived a truncation |
| [regrown-on-server](regrown-on-server.md) | On a server, changed pages outlive a truncation from outside that has been undone |
| [regrown-unseen](regrown-unseen.md) | Changed pages outlived a truncation that had been undone |
| [rehearsal-outlives-term](rehearsal-outlives-term.md) | A rehearsed answer outlived its term |
| [rehearsed-own-link](rehearsed-own-link.md) | A rehearsal followed a link to the keeper's descriptors |
| [release-guest-lost-in-restart](release-guest-lost-in-restart.md) | A restart into this version loses guests of the last release |
| [reload-awaiting-upgrade](reload-awaiting-upgrade.md) | A reload changed nothing while an upgrade was awaited |
| [reload-fails-move](reload-fails-move.md) | A reload makes a long `roam move` fail |
| [reload-forgets-long-job](reload-forgets-long-job.md) | A reload made a long job the first to be forgotten |
| [reload-hides-refusal](reload-hides-refusal.md) | A reload succeeds with a port that another program has |
| [reload-hides-silent-job](reload-hides-silent-job.md) | After a reload, `roam ps` leaves out a silent keeper's job without a word |
| [reload-in-shutdown](reload-in-shutdown.md) | A reload ended a shutdown's wait |
| [reload-loses-metrics](reload-loses-metrics.md) | A reload accepts a `metrics` address that the machine lacks |
| [reload-moves-port](reload-moves-port.md) | Keepers called a host's old port |
| [reload-moves-socket](reload-moves-socket.md) | A reload that changes `socket` cuts the daemon off from running jobs |
| [reload-of-comment-fails](reload-of-comment-fails.md) | A reload failed for a new comment while an upgrade was awaited |
| [reload-stops-node](reload-stops-node.md) | A reload with a wrong setting stopped the node |
| [reload-wakes-guests](reload-wakes-guests.md) | A reload brings guests back from the disk on a closed node |
| [reload-while-disk-full](reload-while-disk-full.md) | A restart on a full disk forgets an ended job's record |
| [reload-wrong-cgroup](reload-wrong-cgroup.md) | A reload with a wrong `guests_cgroup` stopped the node |
| [remap-in-precopy](remap-in-precopy.md) | An `mremap` of several mappings fails while the process is being copied |
| [remapped-not-writable](remapped-not-writable.md) | `mprotect` of a shared mapping gave EACCES |
| [remounted-run-hides-guest](remounted-run-hides-guest.md) | A shutdown misses a guest once `/run` has become writable |
| [removal-never-told](removal-never-told.md) | IN_DELETE_SELF never came |
| [removed-folder-lives](removed-folder-lives.md) | An open folder outlived its removal |
| [renamed-input-not-replayed](renamed-input-not-replayed.md) | A renamed input on a short disk is lost to a replay |
| [renewal-after-upgrade](renewal-after-upgrade.md) | With `--lifetime`, a restart into another protocol loses guests later |
| [renewed-pool-stays-home](renewed-pool-stays-home.md) | A pool that renews its workers never leaves home |
| [repeated-signal-while-held](repeated-signal-while-held.md) | A held program did not act on a second SIGUSR1 |
| [replaced-mapping](replaced-mapping.md) | A process could not come home after it had mapped one file over another |
| [replay-after-many-deletions](replay-after-many-deletions.md) | Files that ended processes had deleted cost a living one its recovery |
| [replay-after-many-maps](replay-after-many-maps.md) | One process's many files made all others unrecoverable |
| [replay-after-reset](replay-after-reset.md) | A reset link started a replay beside the old body |
| [replay-after-served-chmod](replay-after-served-chmod.md) | A replay cannot fetch a served file that has become unreadable |
| [replay-at-owners-desk](replay-at-owners-desk.md) | A replay was sent to a desktop that its owner had closed |
| [replay-at-paused-home](replay-at-paused-home.md) | A pause of home ended a replay on home itself |
| [replay-beside-dying-runner](replay-beside-dying-runner.md) | A replay could begin before a dying runner's bodies were killed |
| [replay-beside-idle-node](replay-beside-idle-node.md) | A replay starved on a busy host beside an idle home |
| [replay-cpu-clock](replay-cpu-clock.md) | A recovered process read less CPU time than before |
| [replay-differs-at-fcntl](replay-differs-at-fcntl.md) | A replay differs at a call of `fcntl` |
| [replay-fits-nowhere](replay-fits-nowhere.md) | A replay waited for ever, although every node was up |
| [replay-forgets-return](replay-forgets-return.md) | A recovered process slept in its fork for ever |
| [replay-hidden-race](replay-hidden-race.md) | An idle thread had a replay slowed from its birth on |
| [replay-keeps-pace](replay-keeps-pace.md) | Now and then, a replay on a faster host was given up one try too soon |
| [replay-late-outcome](replay-late-outcome.md) | A race whose outcome showed late had the whole replay slowed, about once in ten |
| [replay-later-limit](replay-later-limit.md) | A replay began under the limits that the process had later |
| [replay-lock-order](replay-lock-order.md) | Threads that race for a lock, as Open MPI's do at its start, can cost the recovery (**open**) |
| [replay-numpy-threads](replay-numpy-threads.md) | Plain numpy with two BLAS threads was not recovered |
| [replay-of-stored-file](replay-of-stored-file.md) | A replay that could never work was begun again for minutes |
| [replay-old-worker](replay-old-worker.md) | A worker that waits long before its race has a replay slowed from its birth on |
| [replay-on-dead-link](replay-on-dead-link.md) | A process was counted as lost on a host that it had never been on |
| [replay-on-slower-host](replay-on-slower-host.md) | A replay on a slower host stopped a worker that had finished in time |
| [replay-on-small-disk](replay-on-small-disk.md) | A replay was given up if its host had no room for a mapped file |
| [replay-outgrows-host](replay-outgrows-host.md) | A replay was paused for ever on a host that was too small |
| [replay-pid-taken](replay-pid-taken.md) | A replay failed on the host where its own child ran |
| [replay-skips-work](replay-skips-work.md) | A replay left out work that a signal or another thread had ended |
| [replay-slow-phase](replay-slow-phase.md) | A slowed replay did less of other work that a timer ends (**partly open**) |
| [replay-stale-output](replay-stale-output.md) | Leftover bytes in an output buffer cost a recovery |
| [replay-stale-padding](replay-stale-padding.md) | Leftover bytes in an address's padding cost a recovery |
| [replay-timed-threads](replay-timed-threads.md) | Recovered threads reported work that had taken no time |
| [replay-too-large](replay-too-large.md) | A process that fitted on no node waited for ever |
| [requests-fill-home](requests-fill-home.md) | Repeated SIGTERMs let a held process fill its home |
| [reserve-kills-guest](reserve-kills-guest.md) | Raising the reserve killed guests |
| [resized-joblib-hangs](resized-joblib-hangs.md) | A joblib script hangs after its pool has shrunk and grown |
| [resized-window](resized-window.md) | The first ignored signal cut a threaded process's call short |
| [restart-faults-blocked](restart-faults-blocked.md) | A fault at a restarted call killed despite its handler |
| [restore-revives-token](restore-revives-token.md) | A restore revives used tokens |
| [restored-at-new-address](restored-at-new-address.md) | A first machine that was restored at a new address never met its cluster |
| [restored-doctor-passes](restored-doctor-passes.md) | The doctor passes a restored first machine that is alone |
| [restored-under-daemon](restored-under-daemon.md) | A charter that is rolled back under a running daemon stays so |
| [resumed-receipt-header](resumed-receipt-header.md) | A `recvmsg` that was cut in two left a part of its header wrong |
| [return-at-limit](return-at-limit.md) | A process at its `ulimit -v` could not come home |
| [return-shortens-timeout](return-shortens-timeout.md) | A socket's timeout ends early after a return home |
| [return-to-filled-tmpfs](return-to-filled-tmpfs.md) | A guest cannot come home to a roomy tmpfs that has filled |
| [return-to-full-tmpfs](return-to-full-tmpfs.md) | A return fails for good if a mapped file is sparse and its tmpfs is full |
| [return-waits-in-vain](return-waits-in-vain.md) | A return waited for ever for jobs that could make no room |
| [revoke-by-old-authority](revoke-by-old-authority.md) | `roam revoke` succeeded on the first machine of an earlier cluster |
| [revoke-hits-old-key](revoke-hits-old-key.md) | After a restore, `roam revoke` revokes a key that is revoked already |
| [revoked-after-restore](revoked-after-restore.md) | A revocation after a restore shut nobody out |
| [revoked-beside-full-disk](revoked-beside-full-disk.md) | A home with a full disk went on making a revoked host's calls |
| [revoked-joins-in-vain](revoked-joins-in-vain.md) | `roam join` succeeded on a revoked machine |
| [revoked-pending-key](revoked-pending-key.md) | A join after a lost answer and a revocation reuses the revoked key |
| [revoked-still-missed](revoked-still-missed.md) | `roam jobs --cluster` named a revoked node for good |
| [revoked-twice-in-upgrade](revoked-twice-in-upgrade.md) | A repeated revocation during an upgrade bars the name's next holder |
| [revoked-witness](revoked-witness.md) | A restore loses a revocation whose only witness is then revoked |
| [rewound-access-list-hides-chmod](rewound-access-list-hides-chmod.md) | A rewound process's own access control list hides another's chmod |
| [rewound-after-log-grew](rewound-after-log-grew.md) | A rewound process ends by SIGPWR if a file that it has only tested for with `stat` has changed its length between that test and the rewinding |
| [rewound-after-many-stats](rewound-after-many-stats.md) | A process that had called `stat` on 5,000 files was not rewound |
| [rewound-after-rename](rewound-after-rename.md) | A rewound process read a newer input after renaming another file |
| [rewound-after-seek](rewound-after-seek.md) | A rewound process read newer bytes after a seek |
| [rewound-after-two-lengths](rewound-after-two-lengths.md) | A rewound process gets the second of two lengths for both |
| [rewound-after-wait](rewound-after-wait.md) | A rewound process ends because a file that it had waited for has come |
| [rewound-append-hides-write](rewound-append-hides-write.md) | An append hides later writes from a rewound process |
| [rewound-asked-twice](rewound-asked-twice.md) | A rewound process that had asked twice got a newer length |
| [rewound-beside-growing-log](rewound-beside-growing-log.md) | A rewound process ended because a log that it tested for had grown |
| [rewound-beside-opener](rewound-beside-opener.md) | A rewound process ends because another opens the file that it maps |
| [rewound-cached-miss](rewound-cached-miss.md) | A host hid from home that a rewound process had missed a file |
| [rewound-dirty-page](rewound-dirty-page.md) | A rewound process loads a store that has changed no time |
| [rewound-earlier-holder](rewound-earlier-holder.md) | A rewound process loads the newer store of an earlier holder |
| [rewound-file-appears](rewound-file-appears.md) | A rewound process finds a file that was missing |
| [rewound-folder-empty](rewound-folder-empty.md) | A full folder was empty after `rewinddir` |
| [rewound-folder-times](rewound-folder-times.md) | A rewound process gets a newer time of a folder |
| [rewound-in-wait](rewound-in-wait.md) | A process that is rewound in a wait for a file can end by SIGPWR |
| [rewound-label-hides-chmod](rewound-label-hides-chmod.md) | A rewound process's own extended attribute hides another's chmod |
| [rewound-label-hides-write](rewound-label-hides-write.md) | A rewound process's own extended attribute hides another's write |
| [rewound-later-holder](rewound-later-holder.md) | A rewound process loads the store of a writer that took another's place |
| [rewound-later-length](rewound-later-length.md) | A rewound process gets the length of a file that changed after the rewinding |
| [rewound-mapping-touched](rewound-mapping-touched.md) | A rewound process ends when a file that it maps is touched or grows |
| [rewound-miss-taken-back](rewound-miss-taken-back.md) | A later wait takes back a miss that a rewound process had used |
| [rewound-miss-unowed](rewound-miss-unowed.md) | A rewound process finds a file that was missing, if only a position had shown its progress |
| [rewound-opener-at-home](rewound-opener-at-home.md) | A rewound process that has stored at home ends because another opens the file |
| [rewound-other-answer](rewound-other-answer.md) | A rewound process can get a newer answer on whether a file exists, on its times, or from `fstat`. Once it has stored to shared memory or is at home, it can also load another's newer store, or a rewrite that lengthens the file, through a mapping that it may write |
| [rewound-other-input](rewound-other-input.md) | A rewound process read a newer input |
| [rewound-other-library](rewound-other-library.md) | A rewound process went on with a rewritten library |
| [rewound-other-link](rewound-other-link.md) | A rewound process follows a changed link to another input |
| [rewound-other-mapping](rewound-other-mapping.md) | A rewound process gets newer bytes through a mapping |
| [rewound-other-mode](rewound-other-mode.md) | A rewound process gets a newer mode |
| [rewound-other-status](rewound-other-status.md) | A rewound process gets a newer status, or newer bytes in a writable mapping |
| [rewound-other-store](rewound-other-store.md) | A rewound process loads another's newer store |
| [rewound-own-chmod](rewound-own-chmod.md) | A rewound process's own chmod hides another's append |
| [rewound-own-open](rewound-own-open.md) | A rewound process's own open for writing hides another's write |
| [rewound-own-rename](rewound-own-rename.md) | A rewound process ends by its own rename through a link |
| [rewound-own-tmpfile](rewound-own-tmpfile.md) | A temporary file frees a rewound process of all that it is owed in a folder |
| [rewound-own-utime](rewound-own-utime.md) | A rewound process's own `utimensat` hides another's write |
| [rewound-own-write](rewound-own-write.md) | A rewound process is ended by its own write |
| [rewound-past-watcher](rewound-past-watcher.md) | A process was rewound past reads that its parent had seen |
| [rewound-reached-pipe](rewound-reached-pipe.md) | A rewinding dropped bytes that another had written into its pipe |
| [rewound-read-again](rewound-read-again.md) | A rewound process is ended for bytes that it has read again |
| [rewound-renamed-status](rewound-renamed-status.md) | A rename hides a newer length from a rewinding |
| [rewound-returned-token](rewound-returned-token.md) | A rewinding misses another process that reads from its pipe and writes the same back |
| [rewound-round-unowed](rewound-round-unowed.md) | A rewound process finds a file that it had missed in a loop |
| [rewound-shared-output](rewound-shared-output.md) | A line in a shared log ended a rewound process |
| [rewound-stored-file-grows](rewound-stored-file-grows.md) | A rewound process ended at an append to a file that it had stored to |
| [rewound-stored-file-written](rewound-stored-file-written.md) | A rewound process ends at another's write to a file that it maps |
| [rewound-taken-pipe](rewound-taken-pipe.md) | A rewinding missed another's use of its pipes |
| [rewound-utime-hides-swap](rewound-utime-hides-swap.md) | A rewound process's own utime hides another's rename or chmod |
| [rewound-wait-opens-once](rewound-wait-opens-once.md) | A rewound process ends after a wait in which it opened a file once |
| [rewound-wait-two-flags](rewound-wait-two-flags.md) | A rewound process ends after a wait that looks for two flags |
| [rewritten-input](rewritten-input.md) | A program that overwrote its mapped input left it empty |
| [ring-negative-timeout](ring-negative-timeout.md) | A wait for an io_uring never ended, if a part of its timeout was negative |
| [ring-read-time](ring-read-time.md) | A read through an io_uring lacks the CPU time used away |
| [ring-submit-wait](ring-submit-wait.md) | An `io_uring_enter` that submits and waits returns early at an ignored signal |
| [ring-timeout](ring-timeout.md) | The timeout of a wait for an io_uring started again at each ignored signal |
| [ring-wait](ring-wait.md) | An ignored signal made a wait for an io_uring fail |
| [sandboxed-guest-reads-cache](sandboxed-guest-reads-cache.md) | A guest could read files past its own Landlock rules |
| [sanitizer-lost](sanitizer-lost.md) | A program built with a sanitizer was lost |
| [second-ctrl-c](second-ctrl-c.md) | A Python program that was held on a full home did not act on Ctrl-C |
| [second-kill-crawls](second-kill-crawls.md) | SIGTERM and then SIGKILL end held children one after another |
| [second-pool-out-of-step](second-pool-out-of-step.md) | A second pool does not start in step |
| [second-reload-kills](second-reload-kills.md) | Two SIGHUPs a few milliseconds apart killed the daemon |
| [server-store-in-private-map](server-store-in-private-map.md) | A private mapping missed bytes that a FUSE daemon had pushed |
| [service-filter-kills-run](service-filter-kills-run.md) | `roam run` dies under a service's seccomp filter |
| [settings-misread](settings-misread.md) | Settings that cannot be meant pass the check |
| [settings-out-of-reach](settings-out-of-reach.md) | A dangling link to the settings counts as no settings |
| [shared-advice-stays](shared-advice-stays.md) | Advice stays on a shared mapping |
| [shared-folder-loses-files](shared-folder-loses-files.md) | The daemon deletes users' files in a folder that it shares |
| [shared-growth-kills](shared-growth-kills.md) | Workers that filled their home with shared memory were killed |
| [shared-pages-not-resident](shared-pages-not-resident.md) | Shared pages are never resident on a host |
| [shared-pipe-reopened](shared-pipe-reopened.md) | The writer of a pipe that a confined job shares cannot open it again |
| [shared-sleep-ends-early](shared-sleep-ends-early.md) | A sleep gets an earlier call's deadline |
| [shared-store-keeps-time](shared-store-keeps-time.md) | A guest's store to a mapped file on tmpfs leaves its times |
| [short-name-buffer](short-name-buffer.md) | A move lost a process whose buffer was too short for a sender's name |
| [shut-down-in-write](shut-down-in-write.md) | A resumed write to a Unix socket missed its end |
| [shutdown-asks-unreachable](shutdown-asks-unreachable.md) | A shutdown spent its time on nodes that home could not reach |
| [shutdown-beside-cut](shutdown-beside-cut.md) | A shutdown lost guests whose host could not reach another host |
| [shutdown-beside-hung-server](shutdown-beside-hung-server.md) | A shutdown lost a guest that waited for a stalled file server |
| [shutdown-from-disk](shutdown-from-disk.md) | A shutdown stopped waiting for a guest that was on its way |
| [shutdown-gives-up-early](shutdown-gives-up-early.md) | A shutdown gives up a large guest sooner than it did |
| [shutdown-in-arrival](shutdown-in-arrival.md) | A process went on moving to a host that was shutting down |
| [shutdown-in-upgrade](shutdown-in-upgrade.md) | During an upgrade, a clean reboot loses a guest beside an idle host |
| [shutdown-in-vfork](shutdown-in-vfork.md) | A clean shutdown loses a large guest that is in a long `vfork` |
| [shutdown-misses-room](shutdown-misses-room.md) | Guests did not find the few nodes with room before a shutdown |
| [shutdown-of-growing-family](shutdown-of-growing-family.md) | A family outgrows an equal host as it leaves for a shutdown |
| [shutdown-takes-last-image](shutdown-takes-last-image.md) | A clean shutdown takes the last image of a process that is being replayed |
| [shutdown-without-home-daemon](shutdown-without-home-daemon.md) | A shutdown lost the guests of a home without a daemon |
| [shutdown-without-host-daemon](shutdown-without-host-daemon.md) | A shutdown loses the guests of a host that has no daemon |
| [shutdowns-together](shutdowns-together.md) | Hosts that were switched off together lost guests |
| [sibling-left-behind](sibling-left-behind.md) | One of three processes on two cores could fall far behind |
| [sigchld-cpu-time](sigchld-cpu-time.md) | SIGCHLD left out the time that the child had spent away |
| [signal-kills-held](signal-kills-held.md) | A signal killed held processes that would have handled it |
| [signal-slips-before-poll](signal-slips-before-poll.md) | A guest's handler ran just before the `poll` that it should cut short |
| [signal-slips-before-write](signal-slips-before-write.md) | A guest's write sleeps through a signal |
| [signalfd-cpu-time](signalfd-cpu-time.md) | A SIGCHLD from a `signalfd` left out the time away |
| [signalled-too-late](signalled-too-late.md) | A test signalled a process that had already ended |
| [sigpipe-sender](sigpipe-sender.md) | The SIGPIPE of a resumed write named the keeper as its sender |
| [sigterm-kills-helper](sigterm-kills-helper.md) | An inherited SIGTERM kills a script's first pipeline |
| [silent-host-time](silent-host-time.md) | A process that is killed while its host is silent lacks its last CPU time (**partly open**) |
| [silent-names-stall-reload](silent-names-stall-reload.md) | A silent name server stalls a reload |
| [silent-runner](silent-runner.md) | A starved runner that copies a large call is taken for dead |
| [simulated-host-overfilled](simulated-host-overfilled.md) | A simulated host of 1 GB runs out of memory |
| [site-read-only-wins](site-read-only-wins.md) | A job could write in a folder of the site's `read_only` |
| [sleepers-cost-owner](sleepers-cost-owner.md) | A guest with 2,000 sleeping threads costs its host's owner an eighth of a core |
| [slow-calls-of-many-jobs](slow-calls-of-many-jobs.md) | The slow calls of many jobs filled their home |
| [slow-ctrl-c](slow-ctrl-c.md) | On a slow machine, a program that was held for memory did not act on Ctrl-C |
| [slow-kill-loop](slow-kill-loop.md) | Held processes that were signalled one by one died before they had a handler |
| [slow-mapped-file](slow-mapped-file.md) | A process was deaf to signals while its keeper read a large mapped file |
| [slow-neighbours-no-room](slow-neighbours-no-room.md) | On a home that is short of memory, two slow hosts delay a third's very large calls |
| [slow-reaper](slow-reaper.md) | A parent that is away sees lost children late if its home is overloaded |
| [slow-relay-starves](slow-relay-starves.md) | A host with a slow link could starve the one behind it |
| [slow-server-status](slow-server-status.md) | A reader of a slow server died of SIGKILL |
| [slow-start-killed](slow-start-killed.md) | A signal killed a held process that slept briefly before it set its handler |
| [small-pieces-fill-home](small-pieces-fill-home.md) | Workers that filled their home in small arrays were killed |
| [socket-setting-stops-node](socket-setting-stops-node.md) | A wrong `socket` passes the check |
| [spare-at-limit](spare-at-limit.md) | Spare threads used up a limit on processes |
| [spare-counted](spare-counted.md) | A guest could notice its spare thread |
| [sparse-map-fills-tmpfs](sparse-map-fills-tmpfs.md) | A private mapping of a sparse file fills its tmpfs |
| [spliced-to-terminal](spliced-to-terminal.md) | A `splice` or `sendfile` into a device came up short |
| [split-record](split-record.md) | An ignored signal that another thread took split a terminal's record |
| [stale-cpu-listing](stale-cpu-listing.md) | Fair shares looked unfair in `roam jobs` |
| [stale-evacuation](stale-evacuation.md) | A shutdown moves a guest off another host |
| [stale-futex](stale-futex.md) | A futex wait gave EFAULT while its process came home |
| [stale-mapping](stale-mapping.md) | A file that was written through a mapping kept its old hash |
| [stale-on-the-way](stale-on-the-way.md) | `MADV_POPULATE_READ` failed during a return |
| [stalled-home-disk](stalled-home-disk.md) | A stalled disk at home could stop a whole job |
| [stalled-pool](stalled-pool.md) | A pool of 600 workers stood still on idle nodes |
| [stand-in-at-first-move](stand-in-at-first-move.md) | A writer meets only the stand-in at a job's first move |
| [stand-in-at-new-pipe](stand-in-at-new-pipe.md) | A move opens a named pipe that has replaced the awaited one |
| [stand-in-lacks-descriptors](stand-in-lacks-descriptors.md) | An open of a named pipe fails with EMFILE during a move |
| [stand-in-outlives-reader](stand-in-outlives-reader.md) | A reader that has been sent SIGTERM takes a later writer's bytes |
| [standing-call-loses-holder](standing-call-loses-holder.md) | The loss of a holder ends a racing process's safety while a call stands |
| [standing-call-loses-work](standing-call-loses-work.md) | A crash costs all the work since a standing call began |
| [standing-call-unrewound](standing-call-unrewound.md) | An image with a standing call ends a racing process's safety |
| [start-waits-for-daemon](start-waits-for-daemon.md) | A request for room died with the daemon that had it |
| [starved-by-owner](starved-by-owner.md) | A guest stayed with its host's busy owner while its home was busy too |
| [starved-calls](starved-calls.md) | A runner with a small part of the CPU never took up a call again |
| [starved-cpu-timer](starved-cpu-timer.md) | A CPU timer hardly ever expired under `--shuffle 0` |
| [starved-guests-lost](starved-guests-lost.md) | A busy owner cost honest guests their lease |
| [starved-keeper](starved-keeper.md) | A parent sees its lost children late if its keeper gets little CPU time |
| [starved-on-a-home](starved-on-a-home.md) | A guest on a colleague's busy home got no CPU time for good |
| [starved-thread](starved-thread.md) | A thread at home stood still for good beside many that poll |
| [stat-breaks-lease](stat-breaks-lease.md) | A guest's `stat` broke a lease |
| [statm-lacks-guest](statm-lacks-guest.md) | `statm` shows a guest without its memory, to a reader inside its job |
| [status-without-event](status-without-event.md) | `stat` on a host lacked what inotify does not report |
| [stays-on-disk-without-daemon](stays-on-disk-without-daemon.md) | Without a daemon, a guest stays on the disk after its owner's need has passed |
| [steered-notice](steered-notice.md) | A link could lead word of a loss to another terminal |
| [still-stored-from-outside](still-stored-from-outside.md) | A private mapping misses stores from outside the job while their writer keeps its mapping |
| [stolen-keyboard](stolen-keyboard.md) | A confined job could take the keyboard from the rest of its pipeline |
| [stop-seen-early](stop-seen-early.md) | A process ran on after its parent had seen it stop |
| [stop-timer-undoes-requeue](stop-timer-undoes-requeue.md) | The stop timer undoes a futex requeue |
| [stop-without-eintr](stop-without-eintr.md) | `epoll_wait` and `sigtimedwait` gave no EINTR after a stop |
| [stopped-daemon-kills](stopped-daemon-kills.md) | No guest could come home from a host without its daemon |
| [stopped-replay](stopped-replay.md) | A replay computed on after its parent had seen it stop |
| [stopped-write-doubled](stopped-write-doubled.md) | A part of a write was made twice |
| [stored-from-outside](stored-from-outside.md) | A private mapping missed stores by a process outside the job |
| [stored-to-installed-library](stored-to-installed-library.md) | A store to a library under `/usr`, or to an executable file without BPF, showed late or never |
| [stores-unseen](stores-unseen.md) | A store from outside the job showed only once its writer had closed the file |
| [strict-overcommit](strict-overcommit.md) | A guest is killed on a host that is near its limit under strict overcommit |
| [strict-seccomp](strict-seccomp.md) | Seccomp's strict mode could not be entered |
| [strict-threads](strict-threads.md) | Only one thread of a process could enter seccomp's strict mode |
| [stuck-guest](stuck-guest.md) | A guest could take the owner's CPU time |
| [stuck-on-full-disk](stuck-on-full-disk.md) | A guest could not come back from a full disk |
| [suspend-awaiting-upgrade](suspend-awaiting-upgrade.md) | A suspend left a node draining while its upgrade from 0.1.0 was awaited |
| [suspend-in-large-write](suspend-in-large-write.md) | A suspend of 30 s killed guests that were writing |
| [swapped-descriptor](swapped-descriptor.md) | The keeper could be made to read its own `/proc` for a process |
| [terminal-answer](terminal-answer.md) | A confined job could have the terminal emulator type into the shell |
| [terminal-answer-left](terminal-answer-left.md) | A confined job could still have the terminal emulator answer into the shell |
| [terminal-read](terminal-read.md) | An ignored signal cut a raw terminal's read short |
| [third-pool-out-of-step](third-pool-out-of-step.md) | A closed pool leaves its places to the next |
| [thread-reads-uncounted](thread-reads-uncounted.md) | A thread's own `io` under `/proc` lacks the reads that its host has answered |
| [threaded-terminal](threaded-terminal.md) | In a threaded process, a terminal's `VTIME` was still counted from the start of the read |
| [ticking-small-home](ticking-small-home.md) | A guest under a fast timer is brought to a home that it does not fit |
| [ticks-starve-sleep](ticks-starve-sleep.md) | A fast timer keeps a guest's sleep from ending |
| [timeout-doubled-by-move](timeout-doubled-by-move.md) | A socket's timeout can last twice as long after a move |
| [timeout-set-by-another](timeout-set-by-another.md) | An ignored signal makes a read fail, if another process has given the socket its timeout |
| [timeout-while-held](timeout-while-held.md) | Short runs under `timeout` were held until their time was up |
| [timer-among-threads](timer-among-threads.md) | On a host, a periodic CPU timer loses signals among many threads |
| [timer-behind-moves](timer-behind-moves.md) | A CPU timer does not count the time that moves take |
| [timer-id-as-sender](timer-id-as-sender.md) | A POSIX timer's signal lost its details if the timer's ID was the keeper's PID |
| [timer-runs-ahead](timer-runs-ahead.md) | On a host a CPU timer ran ahead of the CPU clock, and over moves it fell behind |
| [tiny-stack](tiny-stack.md) | A patched call wrote below a very small stack |
| [token-for-many-in-upgrade](token-for-many-in-upgrade.md) | A token for many machines admits one while the first machine awaits its upgrade from 0.1.0 |
| [told-before-event](told-before-event.md) | A guest misses a change whose call has not returned yet |
| [too-many-threads-stall](too-many-threads-stall.md) | A process with too many threads was stopped again and again |
| [topology-not-copied](topology-not-copied.md) | Under `--cpus`, `cp` refuses a topology file and `lscpu` adds a socket |
| [trap-like-exit](trap-like-exit.md) | A queued SIGTRAP passed for an exit |
| [trickling-terminal](trickling-terminal.md) | A terminal's `VTIME` was counted from the start of the read |
| [truncated-map](truncated-map.md) | A process could not come home to a file that had shrunk |
| [trusted-allocation-kills](trusted-allocation-kills.md) | An allocation that did not fit ran on trust, although it only had to wait |
| [twin-files](twin-files.md) | Home served a file from its overwritten twin |
| [twin-snapshots](twin-snapshots.md) | A fork was not recovered after a twin of its snapshot had gone |
| [two-rations-of-lifts](two-rations-of-lifts.md) | Guests were lifted for up to 16 s, where 8 are promised |
| [two-slow-neighbours](two-slow-neighbours.md) | Two hosts with slow links delayed a third's large calls |
| [typed-after-prompt](typed-after-prompt.md) | A confined job read what was typed after it had ended |
| [umask-shuts-out-users](umask-shuts-out-users.md) | A strict umask shuts users out of the daemon |
| [unawaited-outage-waits](unawaited-outage-waits.md) | A home that is not to wait for an outage still waits 8 s more |
| [unequal-shares](unequal-shares.md) | A researcher with several jobs keeps more than an equal share |
| [unfinished-calls](unfinished-calls.md) | Four calls were not resumed exactly |
| [unfinished-on-full-disk](unfinished-on-full-disk.md) | A full disk after a power cut costs the list of unfinished processes |
| [unforced-memory](unforced-memory.md) | With `proc_mem.force_override=ptrace` processes cannot move, and `roam doctor` does not say so |
| [units-ignore-socket](units-ignore-socket.md) | With the setting `socket`, a shutdown or a suspend loses every guest |
| [unmap-and-fork](unmap-and-fork.md) | A child had a mapping that its deputy lacked |
| [unmet-member-not-revoked](unmet-member-not-revoked.md) | After a restore, a member that no running node has met cannot be revoked |
| [unprotect-goes-home](unprotect-goes-home.md) | Making a page writable again takes a trip home |
| [unreachable-feeder](unreachable-feeder.md) | Each chunk waited for a feeder that was out of reach |
| [unreachable-relay](unreachable-relay.md) | Each mapped file waited for a feeder that was out of reach |
| [unrewound-same-input](unrewound-same-input.md) | A process is not rewound although its input has the same bytes |
| [unseen-growth](unseen-growth.md) | Growth at home that only samples see can get a worker killed |
| [unshared-table-reads-other-file](unshared-table-reads-other-file.md) | A thread with descriptors of its own reads another thread's file |
| [unspread-without-bpf](unspread-without-bpf.md) | Without BPF, a program on overlayfs or tmpfs never leaves home |
| [untraced-child](untraced-child.md) | An untraced child could not write, sleep or exec |
| [untraced-clone3](untraced-clone3.md) | An untraced child of `clone3` got ENOSYS |
| [unwaited-cpu-time](unwaited-cpu-time.md) | Children that nobody waited for counted in `RUSAGE_CHILDREN` |
| [unwatched-calls](unwatched-calls.md) | An ignored signal cut short the transfers that no filter showed |
| [unwoken-futex](unwoken-futex.md) | A long futex wait gave EAGAIN for ETIMEDOUT |
| [unwritten-log-images](unwritten-log-images.md) | A job whose logs cannot be written does not fill its hosts' disks |
| [upgrade-passes-late-keeper](upgrade-passes-late-keeper.md) | A node switches protocol under a job whose keeper is late |
| [users-limits-overlap](users-limits-overlap.md) | Users who fill a host get another user's guest killed |
| [valgrind-killed](valgrind-killed.md) | A program under valgrind was killed when it was to be held |
| [vectored-read-kills](vectored-read-kills.md) | Workers that filled their home with one `readv` each were killed |
| [vectored-write-in-pieces](vectored-write-in-pieces.md) | The rest of a moved `writev` goes buffer by buffer |
| [vfork-child-cpu-clock](vfork-child-cpu-clock.md) | A `vfork` child on a host reads its parent's CPU clock |
| [vfork-first-outlives-term](vfork-first-outlives-term.md) | At home, a fatal signal for a job's first process waits until its `vfork` child execs or ends |
| [vfork-orphan-home](vfork-orphan-home.md) | An orphan of `vfork` cannot come home before its exec |
| [vfork-orphan-lost](vfork-orphan-lost.md) | An orphan of `vfork` is not recovered |
| [vfork-outruns-cpu-limit](vfork-outruns-cpu-limit.md) | A vfork child on a host has no limit on CPU time |
| [vfork-parent-outlives-term](vfork-parent-outlives-term.md) | The parent of a `vfork` outlives a fatal signal until its child goes on |
| [wait-fails-at-upgrade](wait-fails-at-upgrade.md) | `roam wait` and `roam events --follow` end at an upgrade |
| [waiter-at-filter-stop](waiter-at-filter-stop.md) | A semaphore's waiter is lost just after a move |
| [waiter-killed-at-home](waiter-killed-at-home.md) | A waiter that is sent home gets only a guest's memory there |
| [waiter-killed-for-neighbour](waiter-killed-for-neighbour.md) | A waiter under home's runner is killed when a neighbour grows |
| [waiter-scope-unseen](waiter-scope-unseen.md) | A waiter could take a private semaphore for a shared one |
| [waiting-mapper](waiting-mapper.md) | Threads stood still while another slept in a mapping call |
| [waiting-thread-gets-no-image](waiting-thread-gets-no-image.md) | A waiting thread stops all later images |
| [waiting-thread-pins](waiting-thread-pins.md) | A waiting thread keeps a computing process at home |
| [waiting-thread-stalls-job](waiting-thread-stalls-job.md) | Growing workers with a waiting thread stand still |
| [waits-for-home](waits-for-home.md) | A process waited for good to come home for a call |
| [wake-overtakes-signal](wake-overtakes-signal.md) | A wake-up overtakes pthread_kill on a host |
| [wide-job-writes](wide-job-writes.md) | Each write at home stopped in a wide job |
| [wide-pool-exit](wide-pool-exit.md) | The keeper of a wide pool served nothing for minutes when the job first spread |
| [wide-process-wanders](wide-process-wanders.md) | A process with many threads changed hosts every 20 s |
| [widely-regrown-map](widely-regrown-map.md) | Changed pages of a large private mapping outlived a truncation |
| [woken-home-leaves-bodies](woken-home-leaves-bodies.md) | A home that has woken still says that it may sleep |
| [woken-parents-fill-home](woken-parents-fill-home.md) | Parents that were woken for lost children overfilled their home |
| [workers-go-back-and-forth](workers-go-back-and-forth.md) | Workers that run commands went back and forth |
| [workers-with-commands](workers-with-commands.md) | Workers that run commands were not seen to lack a core |
| [write-under-timer](write-under-timer.md) | A large write under a timer never returned |
| [writes-after-kill](writes-after-kill.md) | A few of a guest's small writes were made after another process's `kill` had returned |
| [writev-sends-changed-vector](writev-sends-changed-vector.md) | A resumed writev writes its changed vector as data |
| [written-in-outage](written-in-outage.md) | In an outage, process_vm_writev returned and was lost |
| [written-memfd](written-memfd.md) | A private mapping of a memfd missed later writes |
| [wrong-line-ends-upgrade](wrong-line-ends-upgrade.md) | A mistake in the settings makes a node forget its upgrade |
| [young-workers-killed](young-workers-killed.md) | Workers that filled their home in their first moments were killed |
| [zeros-never-return](zeros-never-return.md) | A guest that had read many zeros never came home from an older host |
| [zombie-cpu-time](zombie-cpu-time.md) | A zombie's `stat` left out the time that it had spent away |
