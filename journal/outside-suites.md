# Tests that others wrote, and random ones

Our own test programs check what we thought of. These check the rest, each against a native run on a lab node. All figures
are *lab*, from a 32-core machine whose load average was 60 to 270 from other work, so the times are high.

## The bugs they found
CPython, Debian's programs and stress-ng gave no wrong answer. The random call sequences found three causes, and reading
the code around the third found a fourth. All four are of one kind: a stop by ptrace looks like a signal to the kernel.

| seen | cause | cure | test |
|---|---|---|---|
| `sigqueue` to itself returned before the handler had run | the halt for a move came between the call's end and the signal's delivery; the body then ran on while the deputy took the signal | before a move, a thread with an unblocked signal pending takes it | `signals_to_self` |
| a `nanosleep` that succeeded had written its time left, or failed with `EFAULT` if that pointer was bad | the kernel writes it at any interruption, ours too. With `nanosleep(&t, &t)` in a loop, the sleeps would shrink | note those 16 bytes at entry and put them back; that `EFAULT` is an interruption | `sleeps` |
| `getdents64` gave one entry where a native run gave two | it stops early when a signal is pending. The generator's own timer can do that natively, and is now blocked for this call; but so could a move | go on with the rest of the buffer, as for `write` | `whole_transfers` |
| a blocking `sendfile` to a socket gave 1,835,008 of 2,097,152 bytes | the same | the same; its offset travels with what is left of the call | `whole_transfers` |

**One-core nodes hide races.** The first bug's test passed 13 of 13 runs against the faulty keeper on nodes of one core,
where program and keeper take turns, and failed 9 of 10 on nodes of three. These tests and the small programs now get two.

**`--shuffle` could starve a large process.** A move froze the process for longer than the interval let it run: Java had
used 6 CPU seconds after 60 s, and a third of `test_multiprocessing_fork` took 297 s. A process now stays for at least twice
as long as it was frozen, and that third took 100 s.

## CPython 3.11 (`tests/suite/cpython.rs`)
2,837 cases pass natively, and all of them pass under `--on` and under `--shuffle 100`: there are no exceptions. The 46
tests took 285 s, eight at a time, and made 578 and 8,654 moves.

| | `--on` | `--shuffle 100` |
|---|---|---|
| share of calls made while away | 94% | 29% |
| by module | 62% (`test_mmap`), 72% (`test_io`), the rest 96% or more | 13% to 76% |
| share of CPU time away, by test | 51% to 90% | 27% to 66% |

roam cannot count calls at home, so the first two rows compare, name by name, the runners' traces with `strace -c` of a
native run: 900,057 calls of the kinds that a body cannot make by itself. They cover a third of `test_subprocess` and of
`test_multiprocessing_fork`, and leave out `test_signal`, whose loops run for a fixed time. The share is low under
`--shuffle` because a quarter of the stays are at home, where calls are far quicker. CPU time at home includes the deputy's.

Three things differ from `python3 -m test`, in the native run too:
- `ThreadedVSOCKSocketStreamTest` is left out. It talks to the hypervisor from any network namespace, and hung natively.
- `LOOPBACK_TIMEOUT` is 60 s. With 5 s, `testSendmsgDontWait` and `testSendmsgTimeout` failed once under `--shuffle`: the
  server gave up while the client was still filling a TCP buffer, 512 bytes a call.
- `Barrier.test_thousand` is in `make check-stress`, not in the figures above. Its two cases pass in both modes, but
  their time varies too much: under `--shuffle`, 29 s once, and over five minutes another time. Each of a thousand meetings
  waits for whichever of five processes is frozen.

`WithManagerTestPool.test_async_timeout` (which allows 1 s) and `WithManagerTestBarrier.test_reset` each failed once while
`--shuffle` still starved processes, and not in the three runs since.

## Debian's programs (`tests/suite/debian_programs.rs`)
The output is the native one in both modes. The share is the whole job's, and so counts deputies and start-up against us.

| program | CPU seconds | away under `--on` | moves under `--shuffle 50` |
|---|---|---|---|
| OpenMP in C | 4.1 | 99.6% | 27 |
| OpenMP in Fortran | 2.4 | 99.5% | 38 |
| `xz -T4` | 4.8 | 95.8% | 128 |
| Java, four threads | 45 | 96.1% | 1,198 |
| Node.js, four workers | 6.3 | 99.1% | 24 |
| Perl with fork | 4.6 | 98.8% | 166 |
| `make -j4` on the stb libraries | 14 | 96.6% | 1,483 |
| LAMMPS, molecular dynamics and Monte Carlo | 18 | 97.2% | 1,662 |

Shorter or chattier jobs fall below 90%. These three did, and the tests use versions that compute more:
- `make -j4` on zlib's ten small examples had 75%: 40,000 calls in 6 CPU seconds.
- LAMMPS had 89.9% of 6 s. Open MPI's start-up goes home for `shmat` and an `ioctl`.
- `java Walks.java` had 89% of 28 s. The JVM keeps its counters in a shared file, and goes home while it loads classes.
  Java is also the one that is much slower away: 43 s against 17.5 s, with 54,000 calls of `getrusage` for the runner to
  answer and some 20,000 trips home for those counters.

## stress-ng 0.15.06 (`make check-stress`)
123 stressors pass with `--verify` under `--on`, as they do natively; they also ran once under `--shuffle 5` without a
failure. Each does little else than make calls, so a deputy works about as hard as its body: the median job has 47% of its
CPU time away, and the quartiles are 31% and 57%. **Sixteen have less than 10%, and so pass mostly at home**: `clock`,
`fallocate`, `file-ioctl`, `iomix`, `malloc`, `mlock`, `mmapaddr`, `mmapfixed`, `shm-sysv`, `sigpipe`, `sigsegv`, `sigtrap`,
`touch`, `vfork`, `vm-rw` and `zero`. They lock memory, hit breakpoints, make unusual children, use shared memory
in ways that cannot be carried out from afar, or (`fallocate`) have the home kernel do all their work.

- `vm-segv` fails, and is not in the list. It traces its own child, and a process of a job already has a tracer.
- `flock` and `mprotect` can end with status 7, "metrics are untrustworthy": they kill workers, and away a worker spends
  far longer between the two writes that guard its counter. The tests accept that status.

## Random calls (`tests/programs/driven/random_calls.c`)
A sequence is 250 steps in a process of its own, drawn from some 90 calls, with bad pointers, lengths at page edges,
rubbish in the upper half of an `int`, signals, threads and forks. The transcript has each result, each signal and a hash of
all buffers after each step. Buffers that are good only in part send a process home, so they come in the last 12 steps, and
the test demands that the calls were really forwarded. `make test` runs 110 sequences. Since the last cure, 680 further
sequences of an earlier mix and 375 of the present one, under `--on`, `--shuffle 0` and `--shuffle 1`, showed no difference.

Three differences were the generator's own fault: all eventfds of a machine share one inode and its locks; runs in one network
namespace share abstract socket names; and, as far as we can tell, a socket closed while it travels in a message is
collected at no fixed time. Two sequences that differed stopped doing so when sockets were no longer passed.
