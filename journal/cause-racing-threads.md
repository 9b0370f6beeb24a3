# Threads that race cannot be replayed, but can be rewound

## The problem
With a crash under Go, JAX or a PyTorch loader, 11 runs of 12 lost the process despite `--recover`, and so did Java. Their threads hand each other work in memory, which no log sees.
A replay of Go differs within 0.3 s, at a `nanosleep` or a `tgkill`. Those of Java, node and Python stall, since the log's next entry is for a thread that waits for another.

## The options
| design | verdict |
|---|---|
| run one thread at a time, and log the switches | not built. It takes their cores from all threaded programs, and a switch between calls needs a count of instructions |
| more tries | the order of thousands of hand-overs would have to come again |
| an image before every effect, which waits for that | exact with no window, but a write would take a second for each 100 MB. Not built |
| run freely from the image if there has been no effect since, and take images soon after effects | **chosen** |

## What counts as no effect
An allow-list, judged at home as each request arrives (`recovery/effects.rs`). It came from `strace` of the four runtimes as they compute:

| runtime | what it does all the time | so home has to put back |
|---|---|---|
| Go | `nanosleep`, `epoll_pwait`, 750 SIGURG a second to its own threads, three writes a second to its own pipe | masks, a pending SIGURG (Go sends no second one until the first is handled), the pipe's bytes |
| Java | opens and reads cgroup files, starts and ends compiler threads, stores to a shared file of counters | descriptors, threads, that file |
| node, Python | nothing that reaches home | |

A list of only questions and reads would thus have recovered neither Go nor Java.

**Who else has a pipe** cannot be asked of the kernel. A search of `/proc` misses a process that has ended since, and `O_CLOEXEC` proves nothing, since node sets it on what it inherits.
So the keeper notes what a program has at its exec, and distrusts all of its pipes from its first child or Unix socket on.

**The JVM's counters** are there for `jstat` to see, so putting them back is right only if nobody has looked. inotify does not report a mapping, only the open, and a starting JVM may open the files of all others to clean up.
But a mapping or a read changes the time of access, and pagemap says whether another process maps the pages. A reader with `O_NOATIME` is not noticed.
Java was at first recovered in 0 crashes of 3. The first guess was that on a tmpfs a store need not count as a change, after which Linux notes no further access. The keeper now marks the file as changed itself, but that did not help.
The cause was that `FileServer::is_local` says no for a file system that nobody has asked yet.

**A thread of the image that has ended** is an effect, since only a privileged call could give a new one its ID.

## One replay comes first
A rewound process has stood still for the time that was lost, so work that a clock ends gets less far. A replay gives that work back, and was promised to. So one replay is tried, with less patience:
half a second of stalling in all, and twice the CPU time of the entries so far. That costs the four runtimes 0.3 to 3 s. Without those limits a replay of Java spent 23 s on each try. It drops only one unasked clock reading every 100 ms.

## When to take an image
| rule | why |
|---|---|
| only for threads that have taken 32 turns at clocks and timeouts | every numpy process has idle threads, and would pay for an image that its replay does not need. Readings of the cycle counter do not count |
| after 100 ms without an effect, and up to 700 ms as the budget runs out | with a fixed pause, a JVM whose images were all in vain took seven in 1.2 s |
| not while a file has just been opened | the JVM had a cgroup file open at an image. Its close was an effect, and so seemed every later use of that number, so no pause ever came |
| 2 MB a second, with 240 MB in advance | a freeze of 0.2% of the time, and 3% of a 1 Gbit/s link for the two copies |

## The result
`roam-bench racing --delay none`, with nine nodes on five cores: Go, Java, node and Python were each recovered in 7 crashes of 7, with their native answers. Each crash came after 1 to 6 s of computing.
That is too few to show the target of 19 in 20, and leaves out the start. With a round trip of 1 ms it has not been run since Java was mended.

## What is left
- The time from an effect until the next image is stored, and programs whose effects never pause. `tests/cases/replay-lock-order` prints the outcome of its race and is killed at once. Only an image before the write would cure it.
- A signal from outside is an effect. Home could queue it again.
- A racing process that cannot be rewound still gets all its tries of a replay, though [each is cut short](bugs/racing-replay-gives-up.md) once it has lost the log.
- JAX and PyTorch were not tried. A loader's workers write to pipes and shared memory all the time.

## Tests
`rewinding::` has a program that no replay can follow, with each thing that is put back and eight effects that must forbid it. `make bench BENCH=racing` counts recoveries of the real runtimes.
