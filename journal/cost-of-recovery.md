# What `--recover` costs when nothing fails

## The problem
The flag cost `pool` and `chatty` 16 to 27 points of efficiency. The target is 3.

## Where it went
The benchmark's own counts showed it, on four one-core nodes with 20 tasks of 2 s:

| workload | calls answered by the runner: without, with the flag | roam's share of the cores |
|---|---|---|
| pool | 0, 104,718 | 4.9%, 10.2% |
| chatty | 75,184, 137,979 | 10.5%, 13.2% |

The calls that went home were the same. The new ones are clock readings, which the stub answers without the flag and the runner had to with it, so as to log them.

## The options
| design | verdict |
|---|---|
| leave readings out of the log | a program that prints a time would be lost |
| a clock that moves in logged steps | it changes what programs see |
| the stub notes its readings on a tape that it shares with the runner | **chosen**, for a process with one thread. With several, the tape would need a lock that a stopped thread can be taken out of |
| replay from a tape too | not built. Instead the tape has room for 40,000 readings a second, which the runner can give again in about the same time |

The count rises in the last instruction before the return, so a thread that is taken out of the stub has either had its reading and logged it, or neither.
A thread is parked before a signal or a freeze is logged, or its last readings would come after that.

## Pools
Without the flag, a reply tells whether the queue's lock is still taken, and the next load is answered from that. The log now has an entry for such a load, so a task takes seven trips with the flag too (`tests/cases/pool-trips`).

## Not done
- **Forks still come home.** A fork away needs new images of parent and child before either has an effect, since no comparison of requests vouches for all of memory. That is two copies of each on other hosts.
  The trip home is one copy, and its children share their parent's snapshot.
- **Starts on hosts.** A replay would have to repeat deferred calls of which home has made only some.
- **Short sleeps** go home, since a replay would have to cut them short as a signal did.
- **Threads** get their readings from the runner. That slows node by a fifth.
