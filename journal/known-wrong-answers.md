# The ledger of known wrong answers

The README of 6ea925e listed 40 cases under "Lost data and wrong answers" and "Processes that die with no fault". **33 pass, 6 have a checked proof, and 1 is open.**

| verdict | means |
|---|---|
| passes | the case has no mark, so `make test` fails if it does |
| proved | the journal argues that no cure exists at user level, and someone who did not write that has tried to refute it. The case stays marked |
| **open** | it fails, and a cure exists or has not been ruled out |

A proof here is an argument from how Linux behaves, checked by reading and a few probes. Several assume that what worked at 6ea925e has to go on working.

## The cases of 6ea925e that pass
A case is one program. Narrower forms of some bugs remain, and [known-issues.md](known-issues-at-b1890f55.md) has them all.

| cases | cause | what remains, or should be known |
|---|---|---|
| `closed-in-accept`, `closed-as-read-wakes`, `interruptible-read`, `ring-submit-wait`, `copy-within-file`, `timeout-set-by-another`, `handler-after-ignored`, `receipt-in-pieces`, `borrowed-for-receipt` | [vain-wakes](cause-vain-wakes.md) | A guest comes home for a receipt that waits for all, and to close a descriptor under an `accept`. That is the cure. [A bare SIGCONT](cause-bare-sigcont.md) still disturbs a few calls |
| `planted-link` | [planted-links](cause-planted-links.md) | A link that the user makes after the start |
| `regrown-from-outside`, `still-stored-from-outside` | [changes-without-events](cause-changes-without-events.md) | Some changes on servers and overlays, or without BPF |
| `copied-library` | [readable-patches](cause-readable-patches.md) | Under `--patch-libc` |
| `replay-old-worker` | [unseen-wake](cause-unseen-wake.md) | Work during a race |
| `killed-but-stores`, `aimed-from-outside` | [unseen-senders](cause-unseen-senders.md) | Both need BPF, and the first Linux 6.13 |
| `ctrl-c-behind-semaphore`, `ctrl-c-beside-lock` | [delayed-interrupts](cause-delayed-interrupts.md) | [A holder that is not the sender](cause-delayed-interrupts.md#a-sender-that-has-the-semaphore) |
| `nonblocking-open` | [lease-for-writers](cause-lease-for-writers.md) |  |
| `empty-signal-stack` | [stored-stack-flags](cause-stored-stack-flags.md) | [A vfork child with a filter of its own](cause-stored-stack-flags.md#the-vfork-child) |
| `lent-pidfd-wait` | [zombies-through-the-tracer](cause-zombies-through-the-tracer.md) | The early pidfd, below |
| `ring-read-time` | [rings-read-unseen](cause-rings-read-unseen.md) | `polled-ring-time`, below, and some other forms of read |
| `timer-among-threads`, `timer-behind-moves` | [late-timer-signals](cause-late-timer-signals.md) | The second was replaced, since [a native run](cause-late-timer-signals.md#second-reading) gives the old answer |
| `confined-background-modes`, `confined-plain-bytes` | [relayed-terminal](cause-relayed-terminal.md) | EINTR among threads; 8-bit emulators |
| `unseen-growth`, `leaps-fill-home`, `hungry-parents` | [unbraked-growth](cause-unbraked-growth.md) | Memory that is filled inside a call, or without BPF |
| `silent-runner` | [large-calls-copied-whole](cause-large-calls-copied-whole.md) | The digest of a large call under `--recover` |
| `slow-kill-loop` | [debt-by-the-clock](cause-debt-by-the-clock.md) | A handler that takes over 100 ms to set |
| `ticking-small-home` | [signal-storm-away](cause-signal-storm-away.md) |  |
| `vfork-orphan-home` | [orphans-of-vfork](cause-orphans-of-vfork.md) |  |

## The cases of 6ea925e that are still marked
| case | verdict | why |
|---|---|---|
| `piped-question` | [proved](cause-relayed-terminal.md#second-reading) | the bytes are the job's result, and `tee` passes them on without roam too |
| `refused-type-ahead` | [proved](cause-relayed-terminal.md#third-reading-of-refused-type-ahead-the-argument-holds) | only `TIOCSTI` puts a line back. The case's own job could be served, but only by taking input from jobs that poll |
| `silent-host-time` | [proved](cause-time-that-home-lacks.md#second-reading) | home cannot tell a child that computed during the cut from one that slept |
| `hung-child-ring` | [proved](cause-fatal-signals-wait-for-the-tracer.md#second-reading) | the status is now the true one, and comes late. The case asks for both |
| `fast-owner` | [proved](cause-owner-outruns-disk.md#second-reading) | without swap, either the owner waits or memory is lost |
| `limited-from-shell` | [proved](cause-limits-of-two-kernels.md#second-reading) | only where root lacks `CAP_SYS_RESOURCE` |
| `shared-pipe-reopened` | **[open](bugs/shared-pipe-reopened.md#second-reading-of-the-hook)** | a hook in the kernel would probably cure it, but the only kernel at hand refuses that. Every other way takes something that works. The writer gets an error, and no wrong byte |

## The other marked cases
| case | what goes wrong | verdict |
|---|---|---|
| `polled-ring-time` | a wrong CPU time | [proved](cause-rings-read-unseen.md#second-reading), short of refusing such rings or mounting over `/proc` |
| `hung-first-process` | a late end | [proved](cause-fatal-signals-wait-for-the-tracer.md#second-reading) |
| `hung-server-return` | a wait | **open**: [its argument was refuted](bugs/hung-server-return.md#second-reading) |
| `joblib-exit-hangs` | a hang | **[open](bugs/joblib-exit-hangs.md)** |
| `replay-lock-order` | a failed recovery | **[open](bugs/replay-lock-order.md)** |
| `queued-in-crowd` | late handlers | **[open](bugs/queued-in-crowd.md)** |
| `recalled-large-writer` | a loss seen late | **[open](bugs/recalled-writer.md)** |
| `slow-neighbours-no-room` | late calls | **[open](bugs/two-slow-neighbours.md)** |
| `family-on-disk` | slow turns | **[open](bugs/family-on-disk.md)** |
| `callers-slower` | a slower job | **[open](futile-guests.md)** |

## Wrong answers that were found since, and have no marked case
| wrong answer | verdict |
|---|---|
| a write is lost during a pre-copy | [cured](cause-stale-guard-marks.md) |
| an `mremap` fails after a move | `joined-in-precopy` and `joined-after-move` pass. **[Open](cause-seams.md#what-is-left)**: one can succeed that natively fails |
| `/proc/PID/fd` lacks a guest's newest file; a lowered limit on descriptors loses it | **[open](cause-opens-seen-from-outside.md#what-remains-and-why)**: a trip for each open would be exact |
| a FUSE daemon's stores go unseen | cured for reads and shared mappings. **[Open](cause-stores-by-fuse-daemons.md#what-remains)** for private ones |
| a vfork child's flags for its signal stack | `vfork-stack-flags` passes |
| a peek that waits for all is short | `whole-peek` passes |
| a ring or `/proc/self/mem` that was given away | cured for a socket, an orphan and a near descendant. **[Open](cause-portals-given-away.md#what-is-left)** for an orphan or a large family if the process has closed its own, as at 6ea925e |
| a semaphore is taken before a SIGINT | `ctrl-c-from-holder` passes. **[Open](cause-delayed-interrupts.md#a-sender-that-has-the-semaphore)** if the holder is not the sender |
| a held process acts on what came after its signal | `held-outlives-term` passes. **[Open](cause-news-while-catching-up.md#what-is-left)** for folders, shared memory and clocks |
| a bare SIGCONT cuts a `recvmmsg`'s message, restarts a registered timeout, or has a closed descriptor looked up | **[open](cause-bare-sigcont.md#the-peek)** |
| a FUSE server hears of a bare SIGCONT | [proved](cause-bare-sigcont.md#second-reading) for closes; **open** for reads and writes |
| a signalfd finds an ignored signal | **open**: [its argument was refuted](cause-bare-sigcont.md#second-reading) |
| a pidfd is readable before the wait succeeds | [proved](cause-zombies-through-the-tracer.md#why-the-early-pidfd-stays) for a parent outside the job; **open** for one inside. It has never been seen |

Every other entry under [Exactness](known-issues-at-b1890f55.md#exactness) has no checked proof, and counts as open.

## What was run
| check | at | result |
|---|---|---|
| the 33 cases above, in `make test` | 51cef441 | all pass, and none was left out for want of a feature |
| `changed-on-server`, `home-outage-kills-recoverable`, `three-outages-kill`, `replays-stuck-at-home`, `nested-recover`, `guarded-stack`, `busy-shown-asleep`, `ignored-timer-overruns`, `waiter-uncounted` and `exclusive-wakes-two`, as first reported against 6ea925e | fd9ab287 | all ten pass, in one run |
| [a numpy pool under Debian's glibc 2.43](cause-guard-regions.md#result), on four lab nodes | fd9ab287 | native results, with 67, 73 and 63% of the CPU time away, in 4.3 to 4.5 s. Home alone took 9.6 s |

## The keeper did not get smaller
The aim was that removing causes would leave less code. `crates/home` had 21,631 lines at 6ea925e, and has about 30,700. Most of that is new work: the file cache alone grew by some 2,400 lines.
But `process/stops` and `trace`, where repairs were deleted, also grew by over 1,500 together. A search for unused names found none, and one for code that is written twice found five lines.
