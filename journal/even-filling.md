# Filling hosts evenly, and by their speed

## The problem
On [504 separate cores](five-hundred-cores.md), the ticker's newborns went 19 each to 54 hosts and none to eight. Imports put 20 to 32 on the very hosts that were slowest, and a job of one wave ended with its slowest host.
The events of those runs, host by host, gave five causes.

| seen | cause |
|---|---|
| a host got one more ticker each half second | they were born some 150 a second, and each found room beside the callers on a host that the job had. So the job never lacked a core, and never asked for one |
| 442 moves "for having lacked a core" | a host with 19 callers still measures one idle core |
| all hosts got four more scripts at 9.3 s | their first eight slept in their starts, and counted as idle |
| one slow host got 17 more from 22 s on | after 15 s a node offers idle cores a second time, **and it granted them to the same job**. This was found in the simulator, after the first cure had not helped; the times fit |
| table had 9 to 11 on some hosts, and 2 on another | by reading: a vacancy was forgotten at the first claim on it, however few cores that took |

## The rules
- **Seats.** A guest that computes for half its time or more has a whole core while idle ones are in sight, or the job has not yet heard whether there are any. Once the queue is short, no host gets more than its even part.
- **Starts.** A heavy start counts as a whole core until it has touched no new page for a second. While one is getting on, its sleeping siblings on that host keep their cores too, since they may be queueing for the same runner.
- **The last wave** waits until seven eighths of the cores are on warm hosts, leaves out the rest, and is dealt by speed.
- **A job with over 32 cores for each of home's** makes no starts side by side at home. Those took the keeper's cores while all hosts waited for it.
- **The tail** (`job/tail.rs`). Once workers end without being replaced, those that would end last move to idle cores that are 1.2 times as fast, if that saves twice the move and a second.
  Only hosts on which a worker has ended count, since their speed was measured under the job's own load. So gossip need not carry speeds.

## What each gains
Simulated: `roam-sim wide`, 63 hosts of eight cores whose speeds span a factor of 1.5, the mean of four seeds. The rules were written against those seeds. The switches are in the commit "Fill hosts evenly and by speed, with a switch for each rule".
The simulator got slow launchers, cold hosts, one starved runner in 15, several tracing threads and today's 98 trips a start. Its cold hosts are drawn after the records, not measured.
**It knows each host's speed exactly, which a daemon does not.**

| without | farm, 1,008 × 25 s | ticker, 504 | ticker, 1,008 | imports, 1,008 | pipelines | table, 504 × 120 s |
|---|---|---|---|---|---|---|
| **nothing** | 0.910 | 0.560 | 0.789 | 0.749 | 0.995 | 0.902 |
| all but the second grant's cure | 0.887 | 0.541, and 0 to 12 on a host | 0.754 | 0.533 | 0.900 | 0.828 |
| seats | 0.910 | 0.545, and 0 to 12 | 0.782 | 0.750 | 0.992 | 0.902 |
| starts | | | | 0.576 | | |
| the wait for warm hosts | | | | 0.525 | | |
| the end of starts side by side | | | | 0.656 | | |
| dealing by speed | 0.887 | 0.560 | 0.787 | 0.741 | 0.995 | 0.902 |
| the tail | 0.910 | 0.547 | 0.771 | 0.741 | 0.963 | 0.828 |
| keeping a vacancy | 0.910 | 0.560 | 0.789 | 0.751 | 0.972 | 0.902 |

- Three rules change no figure by 0.01 here: the wait for the daemon's answer, the even part, and no trial on a host that is as crowded. They answer what the real events showed, and the simulator has no chance in its calls. **Their gain is not shown.**
- Table with processes of 25 s stays at 0.766, since no move of 200 MB pays in the seconds that are left. With 120 s, the tail costs 0.26 further moves a process.
- The pool stays at 0.40. In this model it is bound by its queue's lock.
- Pipelines end with their longest process, and are held against an average core. So their figure is mostly that process's luck.
- Nights do not change: medians of 0.804 and 0.806 like the lab's, and 0.893 and 0.895 on 30 desktops. That was measured before the rules on warm hosts, side-by-side starts and second grants.

## What did not work
- **Counting only a start's sleep as load**, and not its waits: 11 to 16 on a host in place of 8, with the second grant not yet cured.
- **Rounding a load of 0.85 up to a core:** nothing.
- **Moving every process of the tail that gains**, and not only those that would end last: up to 0.005, or 0.03 for pipelines, for up to 0.09 more moves a process.
- **A probe of speed with independent steps**, which should feel a busy sibling thread. On equal cores its means of 20 ranged from 16 to 23 µs, while a Monte Carlo loop varied by 3%.
  A chain of logarithms and roots stayed within 3% on quiet cores, and rose by 12% where that loop rose by 17%. The old chain of multiplications rose by 1% there. So the daemon times the new chain once a second while it is busy, and takes the mean of 16.

## What is left
- The probe does not see memory's speed, or time that a hypervisor steals. Among the 63 machines, native times of farm and ticker correlate by 0.73, but those of farm and table by 0.23. So no probe would have found all of table's slow hosts.
- A pool's workers never end, so it has no tail.

## Two later findings
- **Readers of a table looked idle** while their chunks came, so a one-core host got two, and one then moved with its 200 MB. A host on which a newborn's input is coming now counts as one that is making starts. The table then crossed home's link only once in two runs of three, against none of two before. The third still had one such move.
- **Processes with two threads hopped between one-core hosts**, up to 13 times each, in a night on 500 machines. An idle core counted as a gain although they had left one behind.
  One that has a whole host now stays unless a wider one is in sight: 4 moves at most in place of 28 in the simulator. The rule of 20 s can still move it.

## A night in the lab
Seed 4101, one run each on a quiet machine, with the results right.

| commit | median | slowest | goodput | moves a worker | work, of all core seconds |
|---|---|---|---|---|---|
| `6ea925e` | 0.763 | 0.604 | 0.892 | 1.35 | 85.6% |
| `2366a932` | 0.844 | 0.632 | 0.954 | 1.85 | 85.5% |

**That overstates the gain, and no target is met.** In the later run every job took 6 to 9% less CPU time for the same work, so 0.79 and 0.89 are fairer. The largest losses are the night's last wave, with 5.6%, and roam's own CPU time, with 5.2%.
The slowest job is the appender. Moves had risen to 1.62 with [loans](lending.md), in another night; whether the rules above add to that is not known.

## On separate machines, and at full size
**The ticker was [again uneven](five-hundred-cores.md):** up to 16 on a host, and 16 hosts empty. Home had lost five of its eight cores to its hypervisor. So the guests probably waited for longer than they computed, and such guests get no seat.
The rule is thus untried on a sound home.

The simulated night of 600 desktops, the same with placement at birth only, and its morning were each stopped after 19 minutes of CPU time, with no result.
