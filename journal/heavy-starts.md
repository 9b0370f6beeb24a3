# Programs whose start is mostly calls

**Now only the fallback:** see [starts-on-hosts](starts-on-hosts.md).

## The problem
A sweep of 4 s runs of a program linked with Open MPI scored 0.56 to 0.73. Counting showed where the time went. Lab, 1 Gbit/s, 1 ms, a busy
machine, one process at a time, after its siblings had filled the host's caches:

| | natively | away | calls that went home | CPU time away: host, home |
|---|---|---|---|---|
| Python importing numpy and scipy | 0.39 s | 5.1 s | 2,300: 750 `open`, 725 `close`, 480 `mmap`, 180 for folders, 66 `sigaction` | 1.5 s, 1.15 s |
| `MPI_Init` and `MPI_Finalize`, with the helper `orted` | 0.49 s | 17 s | 10,000: hundreds of files under `/sys`, 90 libraries, sockets, sleeps | 2.3 s, 3.1 s (with tracing on) |

The waiting can be covered by other processes. The CPU time cannot, and **home alone spends three times as much as the whole start would take there.**

## The options
| way | verdict |
|---|---|
| Cache harder: answer `open`, `close` and `mmap` on the host, and let home catch up before the next real call | Not built. By the counts it would leave Python 450 round trips and, with 8,000 calls still answered by the runner, about 0.9 s of overhead. It does nothing for `/sys`, which cannot be watched. And catching up must never fail, even if the file has been renamed meanwhile, so the keeper would have to hold every such file and pass descriptors to the deputy. |
| Answer only `close` at once | Removes a third of the round trips, and little of the CPU time. |
| Start at home, and move afterwards | **Chosen.** The start is then useful work. The move of a fresh Python takes 0.25 s of the keeper's CPU time and 13 MB of the link, and that of the MPI program 4 MB. It is exact by construction. |

Its limit is home: four cores make about six Python starts a second. Starts away would reach that limit sooner.

## When to leave
Too early, and the rest of the start is made away. Too late, and the process has filled its memory, which must then cross the link. The benchmark's
programs fill 50 MB in the 20 ms after their last read.

| way | result |
|---|---|
| When it has computed for 150 ms without a read | Always too late. It is used only for the first few, to learn from. |
| When it has made as many reads as its sibling, sampled every 3 ms | On a busy home a third of the processes had grown by 20 to 50 MB. |
| A margin of reads before that | Open MPI's last tenth of reads come with a thousand other calls, one of which works only at home. |
| The same count, and a stop at each allocation of 16 MB or more | **Chosen.** The kernel holds the process until the keeper has looked. Slower growth is caught by the usual samples. |

Forty runs on six one-core nodes at 250 Mbit/s took 44 s (MPI) and 57 s (Python) by sampling, and at 400 Mbit/s 31 s and 38 s with the stop. The two links differ, so that
shows only the direction. The [benchmarks](earlier-benchmarks.md#starts-and-calls) have the figures at full size.

## What went wrong
- **Reads alone mistake input for a start.** A program that reads a file of data is better off away, where a host fetches the file once. So reads count
  only as far as the resident libraries could explain them.
- **Open MPI looked like a helper**, since it forks `orted` and then sleeps. All its processes were let run at once, and then waited for
  their `orted`s, which were queueing. A heavy start now takes no part in probation, but its own helper is let through.
- **A process that sleeps through its start** must not count for long, or ranks that wait for each other would never all begin.
- **A two-step `shmat` never finished under `--shuffle 0`.** The runner first asks home for the segment's size, and the move that followed each answer
  undid that.
