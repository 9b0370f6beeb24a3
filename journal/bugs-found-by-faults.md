# Bugs found by fault points and by the simulation

## The method
`crates/faults` names the steps of a move, a fork and an exec. With the three kinds of move that makes 44 cases
(`tests/faults/cases.rs`). A lab for each case, fault and party would be 396 labs for crashes, pauses and cuts alone, each
waiting 10 s. Instead a test holds 44 jobs in one lab, one at each point, and strikes once: 9 labs in `make test`, and 27
more in `make test-faults`. On an overloaded machine each took 20 to 95 s. A point holds one task, not the keeper, so leases
go on and the test may take its time.

Two copies are seen without timing anything. The program `witness` writes the time of each of its ticks into its own
memory, and the test merges the memories of all its copies: two that both ran disagree about a tick.

The build with the points shares the compiled libraries of the release build, and takes 15 s more.

## The bugs
The first six were suspected from reading, and each was seen to fail before it was fixed.

| what happened | the fix | the test |
|---|---|---|
| A home suspended for 60 s lost every process that was away: TCP gave up after 15 s | see `leases.md` | `matrix::further::suspend_home` |
| After an exec at home, the body's other threads ran on for 3.8 s, because the host was cut off and never heard of it | the runner parks them before it asks for the exec | `matrix::cut::source` |
| A body ran on past its lease and its own end, while one thread waited for a file from home | that wait watches the lease | `races::a_body_stops_with_its_lease…` |
| A move was committed to a host that had said "ready" and was then known to be lost, which killed a healthy process | look once more before the commit | `races::a_move_is_not_committed…` |
| The greeting of a link that home had given up came late, and destroyed its successor with every body | links are numbered | `races::a_late_greeting…` |
| Eight busy processes of the host's owner killed all eight guests | see `leases.md` | `races::an_owner_who_starves…` |
| A parent was frozen for a move to a dead host, and saw its child's loss too late. The promise checker found this | give the move up after 2 s of silence | `races::a_move_to_a_silent_host…` |
| A loss that crossed an exec ended by SIGKILL, because dealing SIGPWR needed the stub. The matrix found this in one run of two | deal it without | `races::a_loss_that_crosses_an_exec…` |
| A threaded process was killed as it moved home, and was never seen to end. The checker's `crowding` run found this, once in 1,334 processes. The leader was a zombie and the other threads stood in their exit stops, so a request must have crossed the SIGKILL and let the leader out of its own. That cause was read from the remains, and later reproduced: see below | a wait for a stop gives up on a zombie | `races::threaded_processes_…`, `tracer::tests::nobody_waits_…` |
| A wait on a shared futex gave EFAULT, in one run of 55 of `shared_futexes`. It was frozen before the runner had taken its notice, passed for an interrupted wait, and went on in the host's kernel. Stops, and 16 threads that waited all the time, did not reproduce it; a wait just after a fork did within a second | look at a wait again before resuming it | `shared_memory::a_wait_that_is_frozen_…`, which passed 11 times of 11 without the fix on a busy machine; so also `…a_wait_that_its_runner_…` |
| Three processes in two storms died of SIGSEGV on arriving at a host whose disk was being filled. That fault swaps the cache for a copy. The runner had hashed what it wrote, but opened the draft again *by name*, and mapped the half-filled copy | use the file only if it is the one that was written, or hash it again | `races::a_file_that_is_replaced…` |
| One of those moves had been frozen for 8 s, the time allowed for a handshake, and a host that might feed it was paused | a feeder has 3 s, as when it falls silent later | none times it |
| A call through the vsyscall page gave -513 in 2 runs of about 6 on starved cores. The kernel cannot restart such a call, so a freeze leaked its own code. `getcpu`, which goes home and had no test, failed every time | the filter stops it, it is skipped, and made again through the vDSO | `small_programs::time::vsyscall` |

## Idle nodes that took themselves for busy
In storms on 20 nodes, work waited up to 40 s beside an idle node, and 27 s on a quiet machine. All five suspects were in gossip:
nodes declared down, reports forgotten, invitations sent to unreachable homes. **All five were wrong.** With each host's ledger
logged three times a second, every long wait looked the same: the idle node knew of the hungry homes, and they of it, but it
counted its own core as taken.

| what took the core | for how long | the fix | the test |
|---|---|---|---|
| a reservation for `--shuffle`, `--on` or `roam move`, whose move was then refused or stalled | 10 s each, and they overlapped | these come however busy the host is, so they reserve memory and no core | `spreading::a_stream_of_guests_that_only_sleep…` |
| any newcomer, until it had computed for 20 ms. Most of the storm's only sleep | 2 s each, and one came every second | only a guest that was granted a core is taken to need one | the same |
| a guest on its way in from a home that had crashed. Found by reading, once the above were known | until the runner gave up: 600 s | not once the lease has lapsed | `spreading::a_guest_whose_home_died…` |
| granted cores that went to one sleeper after another, or to a process on a host that was cut off | 2 to 10 s each, in chains | a host counts the time wasted by grants that came to nothing. After 3 s it grants three more than it has, until one computes | `placement::reservations_that_nobody_uses…` in the simulator |

Every presumption had a limit; their sum had none. The simulator could not have shown it, since none of its moves fails.

| seeds 2 and 4; lab, at a load of 100 to 700 | longest wait | waits of 12 s or more |
|---|---|---|
| before | 24 s, 20 s | 15, 22 |
| the first three fixes (each seed twice) | 12 s, 16 s; 20 s, 12 s | 3, 2; 13, 3 |
| and, after 4 s of waste, believe only what is measured or arriving (41cf291) | 19 s, 22 s | 3, 7 |
| overbook instead (f809fcd) | 18 s, 16 s | 3, 5 |
| the same with the fix below, at a load of 600 | 17 s, 19 s | not counted |
| as built (cbaf3d2), at a load of 200 | 11 s, 14 s | not counted |

The third row gained nothing: on that machine a move took a second, so a host still tried one sleeper a second. The runs are too few and too noisy to rank the
fixes; overbooking was kept because the logs show it trying three or four a second. What remains is a lottery at home. Most of the storm's held
newborns turn out to sleep, nothing tells them from those that compute, and a host is idle until it draws one that does.

The fix had a bug of its own. A guest's measured load now began at 0, so one that began to compute in mid-sample counted as 0.55, and its core was granted
again. A test that expected one guest hung on two, in two runs of three on the busy machine (`guest::tests::a_guest_that_begins…`).

## Making rare failures common
Waiting for a busy machine gave one failure in a day. Eight copies of a test on the same two cores gave one in a few minutes.

| what was run | before | after |
|---|---|---|
| threaded processes killed at random under `--shuffle 0`, with the zombie's fix taken out and put back | 3 hangs in 190 kills, with just the remains that the checker had found | none in 400 |
| `traitors::a_home_that_garbles…` | 4 failures in 71, one after the same 158 s as the first | none in 165 |
| `shared_futexes` and `signals_to_self`, once seen to fail with their output lost | not run on the old code | none in 227 and 101 |

The traitor's failure was the test's own. It killed its user's processes a second after starting the job, but logging in can take
longer than that. The kill then found nobody, and the garbled job was left to hang, as it may. In each of seven such hangs made by
hand the job had no signal pending, and the kill's PID was lower than the keeper's. The second now starts once the job has logged in.
The first guess, that this was the zombie leader again, was wrong. With the order put right, 2,389 jobs of 19 kinds, a third of
them garbled, were killed at a random moment if they lasted so long, and every one ended.

Not explained: `thread_churn` ended once by SIGPWR, at a load of 450 to 700, before losses were logged with their reasons.

## Families and relays
Six families ride along in each lab of the matrix. The source has each one's template, and a second child is held on its way to the
destination: before it asks for a feeder, before and after it draws, when it has all, at the feeder, and frozen at home. No
fault may lose one, and no fault of the feeder may fail the move.

It caught a shortcut. A few pages go with the image, so a host that had gone deaf while it waited for a template could still say
"ready", and was lost with the body that home then committed to it. We first excused that loss in the test. But it made a healthy
process depend on its destination for all of a build, which can take seconds. Now a build of over 10 ms is followed by one more
round trip, and the test is as it was. Sending the pages again instead would have doubled a large family's load on home's link.

## Left as it is
A socket's own timeout can end late, since nothing tells when a native `read` began. Stopping every `read` at home would tell, at
60 µs each; a filter added at `setsockopt` would miss sockets that are inherited or duplicated. Neither seemed worth it for a
timeout that is never early.

## The clock, after home's has stood still
A host's readings follow the highest line under home's clock. A suspended home's monotonic clock stops, so that line ran
ahead by the length of the suspension, for good, and a return would have set time back. An answer to a renewal bounds home's
clock from *above*, which proves the lead. Readings then wait at the highest that a program can have seen, which the lease
keeps within seconds. The lab cannot stop a clock, so only the simulation tests this. It found three more mistakes:

| seeds | what happened | the fix |
|---|---|---|
| 2 of the first 10,000 | a lead under the threshold of 100 ms stayed for more than 20 s | the threshold is 5 ms |
| most of 11 in the next 100,000 | a host paused while home slept was more than 10 s ahead, and a return waited only that long | such a return is refused until home has caught up |
| the rest | the margin for drift, 977 in a million, was less than two clocks at NTP's limit of 500 | it is doubled, and long waits end early so that they do not pay for it |

## Mistakes in the tests
- `witness` first used `execlp`, whose first `execve` fails. The points were hit by that call, and hid the exec's bug.
- Its ticks were timed futex waits, which need the runner. So it stood still during a fetch, and hid that bug too.
- The expected fates had one-way cuts at home the wrong way round. A host's last word reaches a home that cannot send, and
  not one that cannot hear.

## A loss that was slow to end
In a short storm at a load of 1,700 on 32 cores, a process was declared lost on time and ended 8.7 s later. Dozens of signals had queued up for it while its
host was silent, and the keeper delivered each, in two stops, before SIGPWR. It now blocks them. That this was the cause is not proven: at a like load, two
processes with no signals and separate keepers took 3 s to die, and did so within the same 2 ms, which points to the machine.

## A loss that looked like a kill
In storm 12 one lost process of a thousand ended by SIGKILL. Home had been paused in the very moment in which it declared the loss. The keeper gives a deputy
2 s to stop, and kills one that does not; the pause used those up. Counting that patience in ten spells cured this case and not a stalled disk, so a loss now
[waits without a limit](prompt-signals.md). `races::a_pause_of_home_as_it_declares_a_loss…` holds the keeper's collecting of stops, and pauses home there. It gets SIGKILL from the old code.

## A runner that never woke
In storm 18 a runner served nobody for a minute, and kept three bodies that home had long declared lost. Its main thread was in `nanosleep`. That is how it
slows down a body that outruns its link, and nothing in that loop was sure to let the runner's other tasks run. The loop now yields. It spins only
when no thread can run, as when the lease has lapsed, and the runner then never hears that the lease is back or the link is gone.
`races::a_runner_whose_lease_lapses…` holds it in that loop across a cut, and without the yield the lost body stays for good. The keeper had a copy of the loop without the yield; they now share one.

## A loss that no fault accounted for
The repeat of storm 18 broke `NoFalseDeath` once, for a process that home's log had on a host that had just crashed. The record was not kept, so this is
reasoned from the rule. The first guess was a move that commits as its destination crashes, but the rule excuses that already: the old copy vanishes at
the time of the crash. What it cannot excuse is a process that had been out of sight for over 3 s. A newborn that is *held* at home is just that, since it has no card
until it runs, and in that storm newborns waited for up to 10 s. If one is then placed on a host that crashes before the next scan, it was last
"seen" at its birth.

The watcher now notes whether a process at home is an ordinary one or a deputy. The last sight of it as an ordinary one counts like the last sight of a card,
with the same 3 s, and only if it came before the fault. Excusing every process that lacks a card would have been simpler, and would have hidden false deaths of newborns.

The rule for SIGKILL had the opposite flaw. A dead keeper excused any process whose tracer had not been seen *before* the kill, so also one of another
job. It now takes the tracer from any time in the process's life, or from its ancestors. If none was ever seen, only a keeper that was never seen with a job will do.
