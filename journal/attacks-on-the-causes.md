# Attacks on the fixes of causes

Someone who had written none of the fixes read the code for masks, shields, closes, exits and the brake, and ran ordinary programs against them. Each program's output and status were compared with
its native run. All of it was in the lab, on five cores, with several jobs at a time and mostly one run of each.

## What broke
**An ignored SIGPIPE killed a process later.** That was new with [hidden signals](cause-vain-wakes.md); 6ea925e does not do it. It was found by reading, and then shown with Python.
A thread gets EPIPE, and its SIGPIPE stays pending in hiding. It then waits in a shielded call. Another thread restores the default action. A `sigaction` waits for no shielded thread, and for others only 100 ms,
and once it had returned, a pending signal counted as meant for the new action.

Now the keeper notes, as the `sigaction` returns, what such threads still have pending. It wakes none of them for that, and discards it at their next stop. To have the `sigaction` wait instead could take for ever.
The test is `tests/programs/regressions/stale-broken-pipe.c`; the slow thread takes the same path, and has no test. By reading, a second signal of that number which is aimed at the thread before its stop goes with the first.

**A wake-up is missing, and that is not mended.** `system` blocks SIGCHLD in its own thread. Linux then queues the signal although it is ignored, and wakes another thread for it. If that has 2 of 4 bytes
in a `recvmsg` with `MSG_WAITALL`, it natively returned those 2 in 180 of 180 rounds. Under roam it got all 4 in 60 of 60, and so it did at 6ea925e. Programs want the 4, but no native run gave them.

## What became slower
Seconds under plain `roam run`, in two labs: homes of one core, and of two.

| | 6ea925e | now | why, by reading |
|---|---|---|---|
| 500 times `os.system("true")` beside 16 idle threads | 4.6, 12.1 | 23.8, 18.0 | each `system` changes what is ignored four times, and each change stops every thread |
| a threaded Python starts bash, which reads 30,000 lines and runs 300 commands | 1.9, 2.9 | 5.1, 13.3 | bash inherits the filter for masks |

`import numpy` is enough to have threads, so scripts can meet both.

## What still spreads
Five nodes of one core, one run each.

| | seconds at 6ea925e | now | CPU time away at 6ea925e | now |
|---|---|---|---|---|
| a Monte Carlo pool that has imported numpy | 5.6 | 4.9 | 78% | 76% |
| a pool that makes and frees arrays of 40 MB, which the brake counts | 8.2 | 8.5 | 69% | 69% |
| five threads that start 800 commands | 24.6 | 13.0 | 33% | 59% |

## What held
All ran under automatic placement. The columns give the other ways.

| programs | `--on` | `--shuffle 150` | `--recover` | `--confine` |
|---|---|---|---|---|
| Python's pools by fork, spawn and forkserver, with numpy; broken and terminated workers | | yes | with faults | |
| joblib | | yes | with faults | yes |
| asyncio's subprocesses, with three kinds of child watcher | | yes | yes | |
| a threaded HTTP server; closes under `accept` and `recv` | yes | yes | | |
| the masks that a threaded Python's children get; handlers that are set after ignored signals | yes | yes | | yes |
| Ctrl-Z, `bg`, `fg` and Ctrl-C on a pool, in bash on a terminal | yes | yes | yes | |
| workers that grow, whose parent waits with `WUNTRACED` and `WCONTINUED`: it saw no stop | yes | yes | | |
| numpy's mapped arrays, changed between tasks; SQLite with four writers and `mmap_size` | yes | yes | yes | |
| ten ends of a threaded process, among them a core dump, an exec by a second thread and a first thread that exits early | yes | | yes | |
| a pool under `nohup`, sent SIGHUP, SIGINT, SIGWINCH, SIGSTOP and SIGCONT all along | yes | | with faults | |
| Java, Go, and Fortran with OpenMP | yes | yes | with faults | yes |
| node with workers and children; Perl with threads and a System V semaphore | yes | yes | yes | yes |
| R's `mclapply` and a cluster of forks | | yes | with faults | |
| `mpirun` with mpi4py | yes | yes | yes | |
| `make -j`, gcc, tar, xz, `xargs`, `timeout`, GNU parallel, git and bash's job control | | yes | yes | yes |
| the leak check of `-fsanitize=address` | yes | yes | | |
| `venv`, and links to a library | | yes | | yes |
| Python's threads, node and OpenMP under glibc 2.43, and a stack that overflows | yes | | yes | |

- The faults were 11 s without home's link, and then a host's crash. Seven jobs ran through that time, of which two had four processes recovered. None was lost, but some jobs had nothing away or did not overlap a fault.
- Eight of the programs also ran on a home of 450 MB, to make the brake act. Its stops were not counted. The leak check took 15 to 19 s there in two runs of three, being held for memory, and 16 s in one of two at 6ea925e.
- Loops of `os.system` beside threads that write, read, sleep and start commands gave native results. With `--on` they passed a limit of 40 s in both versions, at 0.3 to 0.6 s a round; 15 rounds ended rightly.
- Three more runs passed their limits while sharing cores with others, and ended rightly in a lab with fewer jobs.

Not tried: OpenMP in C, file servers, cgroup v2, and outages with later images.

What is still open shows in `tests/programs/regressions/second-signal-dropped.c`, which is expected to fail.
