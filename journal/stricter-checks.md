# Checks that excused too much

**The problem.** A review found rules of [the checker](checker.md) that let pass more than [their promises](../docs/promises.md) do, and tests that could hardly fail.
So "no promise was broken" said less than it seemed to. The figures in promises.md are from before these changes, and their records were not kept to be judged again.

## Rules
Each change has a unit test with a record that the old rule let pass, beside an innocent twin.

| rule | let pass | now |
|---|---|---|
| `NoFalseDeath` | Under `--recover`, a crash of any other node excused a loss, since a copy that ran later might be a replay | A body that was there before the crash and ran after it shows that the crash did not strike the process |
| `LossSeenInTime` | One listing as recovering excused a body that sat out a long pause or cut | It does not if the process still writes 10 s after the fault, and that body is still its only copy |
| `LossSeenInTime` | A parent that was away, and had been struck or recovered, could be late without limit | It has 10 s from the end of its last trouble |
| `OneHistory` | The last step of any body that was ever struck could be taken again with another reading | The body must have begun the step, and been struck, before another copy wrote it |
| `TrueStatus` | Status 125 was accepted from any process that had written nothing | Only from a job's first process, just after a fault of its home or of a daemon or keeper there; for a pinned job, also while nodes are parted |
| `SignalsArrive` | The time to a handler was only a figure | A handler must run within 10 s, or 10 s after the last crash, pause or cut |
| `NeverHangs` | A crash of home excused everything in that boot | A process that had stood still for the 30 s before it, with no fault, child or hold to wait for, hangs |
| `NoIdleWaiting` | On a node of two cores, 2% of one core made both busy | Processes that rest between steps take as many cores as their CPU time needs |

**Still weaker than the promise.** A move may keep a signal waiting for "not much over a second", and the limit here is 10 s. The scans cannot tell how long a guest waited for a core,
and the short runs share their cores with other tests. [The outside check](outside-check.md) has cores of its own, and allows 3 s. On flooded links the time is still not judged.
A fault of any node excuses a late handler: in one storm a shuffled process stood frozen at home for 8 s with signals waiting, probably for a move to a paused node.
A crash of a third node at the very moment when a process vanishes from the scans still excuses its loss.

## Showing that rules can fail
- The planted bug `FrequentLosses`, with witnesses that cannot be replayed, must now be caught by `NoFalseDeath` (`tests/checker/tests/planted_bugs.rs`).
- `tests/checker/tests/spoilt_records.rs` changes one entry at a time in the record of a real run, and requires `NoFalseDeath`, `TrueStatus`, `NeverHangs`, `SignalsArrive`, `NoSurprises` and
  `HomesIdentity` to speak.
- Three more bugs are planted in roam itself. `StuckExit` keeps an ending deputy from its parent, and must be caught by `NeverHangs`. `LostSignal` drops a third of the signals for processes that are away, for `SignalsArrive`.
  `StrayInterruption` fails one `pread` in fifty with EINTR, for `NoSurprises`. `TrueStatus` and `HomesIdentity` still have none.

## Tests
| test | change |
|---|---|
| `host_loss::a_loss_is_sigpwr_however_long_a_disk_at_home_stalls` | The loss must be on record within 10 s, and seen within 10 s of the thaw. Each wait had two minutes |
| `security::daemon::a_disk_that_hangs_under_its_own_files_` | A job now runs away while the state folder hangs. When `/etc/roam` hung too, the job stood still: that bug has the case `hung-identity-at-home` |
| `security::neighbours` | A move that is refused for lack of memory is no longer tried again |
| `programs/threads/killing_threads.c` | The fatal signal also comes by `sigqueue` and by `tgkill` |
| `programs/time/cpu_timers.c` | Timers of 1 ms follow each other for 2 s, and each must fire once. It had three timers in all. It was not tried against the old bug |
| `random_calls::of_events_` | New. The random programs set no CPU timer, shortened no mapped file, used no pidfd, and had only the first thread take a process's signal. `random_events` draws all these, and found [one bug](bugs/cpu-timer-sender.md). After its fix, 300 s of `make check-random` on four cores found no difference in 2,943 sequences, 387 of them of this program |

`programs/processes/polled_children.c` had been given the other kinds of wait already. `security::guests::a_guest_that_takes_all_memory_in_one_call_dies_alone` asserts a kill
that promise 4 forbids for an honest guest; that belongs to the bug `populate-kills`, and is left to its fix.

**Tests that the machine cannot run** used to pass in silence, since a passing test's output is hidden. Those that need FUSE, CPUID faulting or user namespaces now call `machine_has`,
and `make test` prints a line with `NOT RUN` for each. They still count as passed, as the test runner has no way to skip a test that has begun.

## Not done
No test in the lab reaches a saturated home. The policy has one in `crates/sched/tests/moves.rs`, and `make bench BENCH=budget` reaches it.

## A second reading
Someone who did not write these changes read them all. Each rule accuses wherever it did before, and each test asserts all that it did, within the same time or less.
- **One test can now stop early.** In `one_users_files_leave_room_for_anothers_on_a_hosts_disk` a refusal for memory would end the hoard as one for the disk does. It still has to take three files, and the next user's larger job would meet the same refusal and fail the test.
- **Chance.** The new limits are the promised 10 s or more, and wait for conditions. `spoilt_records` has a fixed seed, and needs one handled signal and one wait in 8 s. A job is refused only for a host that home's daemon does not know,
  which `TrueStatus` allows for. The runs of `make test` have nodes of one core, on which `NoIdleWaiting` is unchanged. The two tests in `neighbours` that no longer repeat a move were only read.
- **One test did fail by chance.** `killing_threads` could send its `tgkill` while the first thread was still in `pthread_create`, which blocks all signals. On busy cores it failed 449 times in 1,852 without roam.
  It now waits for both threads, and asserts the same. It then passed 1,680 times without roam, and 655 times at home, away and shuffled.

## The tests of 6ea925e, after the fixes by cause
Someone who wrote none of those fixes read every change to a test that 6ea925e had. Tests that only gained checks, or lost their mark, are not listed.

### Loosened, and restored
| test | what had gone | now |
|---|---|---|
| `vfork-orphan-home` | its 3 s had become 15 | 3 s again. Only the new, large parent has 15 |
| `fscache::no_change_made_outside_the_job_is_missed`, `dropped-from-below` | they ran only with `--patch-libc`, and so not as a user's job does | both ways |
| `ipc/unfinished_messages.c` | it may come home for a receipt that waits for all, and its `sendmmsg` came after that | the `sendmmsg` comes first, away. The receipts are checked as before, but at home, which is the fix |

### As strict, or changed with reason
| test | verdict |
|---|---|
| 112 cases that became `tests/programs/regressions` | A script compared each: the same code, the same options or more, and still a native run first. A lab is shared only while it stays clean |
| `hung-first-process`, `hung-child-ring` | Stricter: they ask for the true status while the server still hangs. Both still fail |
| `steered-notice`, `a_link_that_a_job_has_left...` | The same checks. They need a harmful link, and so `--any-links` |
| `still-stored-from-outside` | Its old round is the first of twelve |
| `timer-behind-moves` | Weaker, since the moves' own time need not count, and rightly: [a native run](cause-late-timer-signals.md#second-reading) gives the old answer |
| `no_character_asks_an_emulator_that_takes_bytes` | **Weaker.** It now lets the byte 0x9a through, after a switch to UTF-8. `confined-plain-bytes` needs that, so no test can have both. An 8-bit emulator that ignores the switch types its identity |
| `frequent_calls_are_answered_inside_the_process...` | The old demand holds under `--patch-libc`. Without it, it now requires that nothing is patched |
| `spreading::a_reader_of_a_lent_file...` | **Weaker.** It failed under the new default, and now gives `--patch-libc`. So a program that reads a cached file every 20 µs no longer stays away without the flag. That is a recorded cost of exact code, with an upgrade step |
| `cpu-time-cost` | A benchmark now, since exact code is slower. `make test` no longer times `getrusage` |
| `filter/tests.rs` | It mirrors the filter. `pidfd-waitpid` and `lent-pidfd-wait` check what the dropped stops were for |
| the unit test of `fscache/written.rs` | Gone with its module. `nonblocking-open` checks what the pauses were for |
| `driven/restless.c` | A thirteenth kind of change, with guard regions. Each of the twelve comes 8% less often, and the draws differ |

### What followed the documents of 6ea925e
- **Mended:** `reserve_cores = 4` on four cores with hyperthreads had come to stop the daemon from starting. Such a value now leaves guests one CPU.
- **Ctrl-C no longer ends a first process that waits for a hung file server.** The gain is a true status, and the step is `kill -9`, from another terminal. It is the change that a user is likeliest to resent.
- Links of a confined job, flags of an inner `roam run`, the speed of `getrusage`, large writable mappings and IPv6 each have a gain and an upgrade step.

## Eased checks, taken up again
A model that wrote none of these changes read them.

| check | now | its reading |
|---|---|---|
| U13 of the outside check | has its four nodes of 0.7 cores again, and held in its one run | as strict as at first |
| the reader of a lent file | also runs without patches, with a read every 200 µs. Each form waits for one second of computing away | stricter than before. Reads every 20 µs without patches are still untested: such a guest comes home |
| the checker's excuse for a rejoining | needs half of the job's hosts, and a cut from only some nodes has a bound | stricter than before, but looser than the manual. It allows 100 s for 97, has no `outage_seconds`, and counts parted nodes that were no hosts |
| `timer-behind-moves` | its strict form is the marked `timer-misses-moves` | |
| the byte 0x9a | its strict form is the marked `no_character_asks_an_emulator_that_cannot_be_switched_to_utf8` | |
| V12 of the outside judge | as b0c5a392 left it | as strict as it was meant to be. The rule always left out a body that is a replay, but knew one only by its last event. A replay that had sat out an earlier outage was taken for a whole process |

Two more were wrong, and were changed after they had failed:

| check | why it was wrong | now |
|---|---|---|
| U2 of the outside check | it wanted `OPENBLAS_NUM_THREADS=1`, [which was a bug](bugs/own-thread-count-ignored.md) | it wants 0. The suite asks OpenBLAS itself |
| V2 of the outside judge, in seed 9102 | a host died in an outage, and its guests had been listed as recovering for over 10 s already | a listing counts until a `recovered` or `rejoined` ends it |

### Their second reading
A model that wrote none of these five changes read them against the code and the promises. It ran none of them.

| check | verdict |
|---|---|
| U2 | Right, and as exact as before. That 0 means one thread is shown by `libraries_have_one_thread_unless_the_user_asks_for_more`. U2 never looked at MKL |
| V2 | Right: the promise counts a process that "is listed as recovering", with no bound on when that began. But it is looser than it need be. The listing is inferred from events before the fault, so a `rejoined` just after the fault's start does not end the excuse, and a `recovered` that was lost with a killed daemon prolongs it |
| waking the emulated machine, in `packaging/check/run` | As strict. The same line of the kernel's log is wanted within the same 300 s, and the guest must have left before the first call to wake |
| the simulated runner's refusal | Accepted. No assertion or seed has changed, and the 32 MB are those of `confirm_arrival`. But the real runner asks before the first pages come, and the model after the last. So storms cannot show a host that fills *during* a move |
| the byte 0x9a | Stricter than before. It forbids the byte, as the check did until 8bd4d2ab, without fixing what replaces it. It is marked, so it shows the bug and guards nothing |

## A daemon's size without its locked program
785a38cb subtracts `VmLck` from a daemon's resident size in `tests/src/node.rs`. A model that did not write it read it, and measured daemons in a lab.

| daemon | `VmRSS` at 1505b09d | `VmRSS` now | `VmLck` now |
|---|---|---|---|
| at rest | 16 MB | 15 MB | 0 |
| with a job or a guest | 17 MB | 43 MB | 28 MB |

**It is as strict for what its users look for.** Two tests of `families.rs` see daemons, and look for a job's data that has stayed behind. No such data is locked, and the rest is what they measured before.

**No promise breaks.** No document gives a busy daemon's size, and the manual names the lock. The benchmark's limit of 20 MB is for daemons at rest, and subtracts nothing.
Home let go within 5 s of the job's end, and the host with its runner, after 24 to 36 s.

**One thing is no longer seen.** The subtraction has no bound, so a daemon that locked its program again and again, or never let go, would pass. No test checks the manual's 30 MB.

## Ctrl-C for 300 shells
1505b09d took two forms out of `signals-for-held`. ee540140 put them back, with a wait until all 300 commands run, and rewrote `ctrl-c-misses-shells-child`. A model that wrote neither change compared both with 8b984cf8.

**The wait is justified.** A shell that is inside its fork loses the signal natively too, so the old forms could fail with a faultless roam. The count, the 10 s and the demand that nothing is left are unchanged.

**Alone, `signals-for-held` is weaker.** It passed its one run with 1505b09d, which has the bug. `ctrl-c-misses-shells-child` failed there, in 12 of 12 shells that use `vfork`, which the old forms caught in only 4 of 33 runs.

**Together they are stricter for that bug, but one thing is no longer seen:** a Ctrl-C for hundreds of shells that are still starting, or leaving for a host. The new case has twelve shells and one node.

| with ee540140 | result |
|---|---|
| `signals-for-held` | passed 15 of 15, 12 of them two at a time on four cores |
| `ctrl-c-misses-shells-child` | passed 24 of 24, 21 of them three at a time on four cores |
| `signals-for-held` as at 8b984cf8 | passed 4 of 4 |
| its forms with shells, and Ctrl-C after 1 s | 7 of 8 jobs left nothing. One, confined, left 2 processes, which may be the native race |

`ctrl-c-misses-shells-child` waits a fixed 0.4 s, so a shell that gets a turn just then could still meet the native race. No run did.

## Cases that had acted on a missed flag
[A miss is now owed](bugs/rewound-file-appears.md), so in five cases a second thread waits for the flag. A model that had not changed them read and ran them.

| case | verdict | with its bug |
|---|---|---|
| `rewound-after-rename` | as strict: the rename still comes between the rewinding and the new input | fails at b1890f55 |
| `rewound-append-hides-write` | as strict: store, append, write and load keep their order | fails at b1890f55, and at 8b984cf8 in its round with the append |
| `rewound-stored-file-grows` | as strict: the store now follows the mark, and the append still follows both | fails at eaf5f576. Neither b1890f55 nor 8b984cf8 had the bug |
| `rewound-stored-file-written` | stricter: it now waits for the store | still fails |
| `rewound-beside-growing-log` | was a little weaker: its third round went on if the child never wrote. That now fails | still fails, and so does its third round alone |

The old forms also demanded that a process outlive a flag which it had missed. That is given up, and `rewound-after-wait` shows the worst of the cost.
