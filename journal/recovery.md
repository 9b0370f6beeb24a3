# Recovery by checked replay

## The problem
A night's job touches a hundred desktops. When one is switched off its processes end by SIGPWR: results are missing in the morning, and a
`multiprocessing.Pool` waits for ever. Running them again is not safe in general, since they may have appended to files or taken tasks from a queue.

## The options
| design | effects | cost when nothing fails | verdict |
|---|---|---|---|
| restart from a checkpoint alone | those since the checkpoint happen twice, unless each effect waits for a checkpoint | an image for each write: for an appender of 50 MB, 0.4 s of a 1 Gbit/s link for each line | not built; the arithmetic is enough |
| log every input, as rr does | exact for any program | threads must take turns on one core, signals need a count of branches, and `rdrand` cannot be trapped on most CPUs. The machines that we test on have no performance counters | not built |
| log the inputs that pass through roam anyway, and check each request of the replay against a hash | exact, or the recovery fails | some bytes for each call | **chosen** |

The check is what makes the third safe. `recovery::without_the_comparison_` switches it off, and the same program that otherwise ends by SIGPWR then writes a wrong answer.

## The deputy takes no part
The first sketch treated a recovery as a move: park the deputy, withdraw its calls, replay, commit. But the deputy is already in the final state, and may be inside a `read` that has consumed
its bytes. So it simply goes on. Whatever it has to say is logged as usual and reaches the new body after the old log. At the end the runner sends again the calls that have no
answer, and the sequence numbers that already guard against a repeated call keep out those that home has. Signals and job control needed almost nothing.

## Two streams
Only the runner knows the order in which a body's threads saw things, but only home should store replies, or each would cross the link twice. So the runner's stream has a mark
where it took the next of home's orders, and home joins the two for a replay.

## Forks go home
A child keeps all of memory, so a replayed parent that had drawn another `rdrand` could disagree with its living child without any request differing. Hashing memory at each fork costs as much as sending
it. Sending the parent home costs one move, and gives both a new image with no new mechanism. Shells and pool parents fork at home anyway.

## Where later images are kept
| place | cost | verdict |
|---|---|---|
| home | 120 images of 800 MB fill its link for 14 minutes, more than the period | only for a job with fewer than three hosts |
| the old body of a move, which is frozen and has just the image's pages | no extra freeze | needs a move each period, and so a free core, which a full cluster lacks. Two bodies with one PID cannot share a host |
| written by the frozen body to its host's disk, then copied by two other hosts | a freeze of about a second for each GB; the copies are made while it runs | **chosen** |

An image is the first half of a move that is then given up, so the state machine of moves did not change. The copies travel as mapped files do, named by their hash.
When a holder is lost, a new image is taken instead of copying the old one again: that needed no code.

## A paused host
A host that wakes from a pause would let its bodies run beside the recovered ones until its runner looks at the lease. A timer in each thread of each body would need two more calls
through the sandbox's filter, and a stop each second. Instead the runner has one timer on `CLOCK_BOOTTIME`, which kills it if its bodies are still running 1.5 s after the lease's end. That is half a second before home can replay them.
That let bodies run for the moment that their runner takes to die, so each [now has a timer too](bugs/body-beside-replay.md).

## What testing found
A build for tests lets bodies die at random calls, before and after the log is sent. Shell scripts, `make` with gcc, Python and a pool's workers give their native results through hundreds of such losses.

- **Unused registers.** A packet carries all six argument registers, and those that a call does not use hold whatever the last contended lock left there. The hash now leaves them out.
- **A buffer's place within its page** is kept for the sake of direct I/O, so a heap that lay 16 bytes differently changed a `readlink`. Calls with a path no longer keep it.
- **Threads that hand work to each other in memory.** Replies used to be given as fast as the log could be read, which made races of what had been orderly. Now each thread has a millisecond to
  reach its next call before another hears anything. With LAMMPS losing its host again and again during Open MPI's start, failures of this kind went from 3 in 148 replays to 4 in 962.
- **A hang.** After the deputy has made a thread, the keeper waits to hear that the host has too. If the loss fell just before, it waited for a body that needed the keeper to be built.
- **CPU time that did not add up.** A replay that uses less time than the log has shown is given the difference. Making up user and system time separately let their sum pass the CPU clock.
- **A Python parent with helper threads** can stall: one thread holds the interpreter's lock at a call, while the log's next entry is another's. Matching each thread by itself would get past that,
  but could give a thread a reply whose cause has not happened yet in the replay. We kept the strict order. Such parents mostly wait, and so stay at home.
- **A rule that only separate machines showed to be wrong.** Logs left a tenth of home's disk free. The first night with a power cut ran on disks with 24 of 258 GB free, and recovered nothing. They now spare 1 GB at most.
  A job whose logs cannot be written is still told only when it loses a process.
