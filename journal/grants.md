# Grants: the second placement

[The first placement](placement.md) scored over 0.9 in its simulator and in labs of one-core nodes. This is why it was replaced, what was tried
in its place, and what the new one still loses. The rules are in [docs/placement.md](../docs/placement.md), and the figures of record in
[docs/benchmarks.md](earlier-benchmarks.md#placement-on-separate-machines).

## Why the first one failed
It was played on twenty separate machines with eight cores, with six researchers and six kinds of job. Its median job scored 0.25, and a fifth of
all core-seconds were idle beside waiting work. There were 839 evictions, and no owner.

- **A host guessed whether it had room, from what its guests were doing.** A guest that waits for home, loads a library or has a sleeping main thread looks
  idle. Every wrong guess had been mended with one more rule, until there were 111 constants.
- **Any load was an owner.** The network's own CPU time closed most machines, whose guests then made more traffic by leaving.
- **All guests shared one cgroup**, so the kernel killed the largest for the growth of another.
- **Its simulator had none of this**: no calls, no pools and no cold starts. It had been tuned against that simulator.

Now a node only counts what it has granted, and the job, which knows its processes, fills its own cores.

## The three side by side
One seed, the same twenty machines, processes of 15 s. The columns after goodput are parts of all core-seconds.

| | median | slowest | goodput | work | roam, kernel, tunnels | waiting for home | moves | idle beside work | start, last wave |
|---|---|---|---|---|---|---|---|---|---|
| the first placement, b2a965d | 0.25 | 0.20 | 0.47 | 43% | 10% | 9% | 4% | 20% | 15% |
| grants, at birth only | 0.52 | 0.29 | 0.70 | 66% | 6% | 7% | 0% | 8% | 13% |
| grants, 79afbe6 | 0.56 | 0.29 | 0.66 | 63% | 11% | 10% | 1% | 1% | 14% |

Nearly all the gain comes from counting grants. With processes this short, moving running ones gains little more. It gives a job that comes
second its share (the pool went from 0.30 to 0.51), and pays for that with the CPU time of large moves.

## Sharing a host between jobs
The plan was a cgroup weight for each job. Four seconds on four cores showed that this is not enough.

| | cores got |
|---|---|
| five equal processes | 1, 1, 1, 0.5, 0.5 |
| two jobs of equal weight, with four and two processes | 3.2 and 0.8 |
| a job with a sixteenth of a core's weight, beside one with four cores' | 0.04, against 0.99 for each of the other's processes |

So each job also gets CPUs of its own, and a job whose processes share cores stops the one that is ahead for 8 ms, which makes the kernel deal
them out anew. A job that loses its cores is slowed and not stopped, because the first placement stopped holders of locks for minutes.

## Cores follow processes
In the first version a job's share was a number of whole cores, and any beyond it were marked as borrowed. When a second job came, the first lost cores
wherever the second happened to ask, and its processes there crawled until each had been moved. A grant moves in a millisecond and a process in seconds, so now
a job spreads its share over its hosts by the work that it has left on each. A host divides its cores by those claims.

| simulated night of six: mean of the medians | 15 s | 60 s |
|---|---|---|
| whole cores, marked as borrowed | 0.65 | 0.82 |
| shares spread by work left; no sharing of a home that has guests | 0.78 | 0.875 |

The simulator is 0.2 above the real night, so it was used only to rank designs, and these rankings have not been checked on real machines.

## The last wave
A job of 130 processes on 50 cores has under three waves, so most of what it loses is at its end.

| simulated night of six, 15 s: 15 seeds | median |
|---|---|
| **all waiting processes start once they are no more than the job's cores** | 0.772 |
| once they are half as many; twice as many | 0.770; 0.750 |
| all start at once | 0.664 |
| a job in its last wave weighs double | 0.736 |

**Loans** had gained 0.1 in the first simulator, so they were built again (fe13d80, removed in 5180525). A job whose number of unfinished processes was falling
borrowed from the others, the one with the fewest first. In a fluid, that order makes every job end sooner. Here it made none.

| 12 seeds: median, slowest | 15 s | 60 s |
|---|---|---|
| **no loans** | 0.764, 0.543 | 0.874, 0.616 |
| up to half of the others' shares | 0.753, 0.524 | 0.882, 0.579 |
| up to nine tenths | 0.757, 0.529 | |

The likely reason is that all six jobs are in their last waves at once. Loans were not tried on the full-size night, whose jobs have more waves, and may still pay there.

## What real machines showed
Each row is one night on the twenty machines, with `roam ps` sampled every second on each home.

| change, and what had been seen | median |
|---|---|
| as first landed, twice | 0.555, 0.577 |
| Guests on another job's home ran at a seventh of their speed for 50 s, and were not moved since they had been granted cores. Measured speed now overrides a grant. | 0.546 |
| Callers claimed twice what they used, since the time that an idle core takes to wake counted as a wait for one. A home refilled its own cores while guests starved; the cure for that was taken out again, since a job whose share was on its home then never got it. | 0.591 |
| A home kept five cores idle all night, for processes that could only come one at a time in 10 s each. | 0.558 |

Each change removed what it was aimed at, and idle cores beside waiting work fell to 1%. **None moved the median beyond the noise.** The guess had been that
idle cores were the loss. But while all jobs run, the machines are over 90% busy, and only about 125 of the 160 cores do the jobs' work. The rest goes to calls
and moves through the tunnels, and the work itself takes a tenth more CPU time than natively. The appender gets 18 cores' worth however many it has,
because each of its calls waits about 5 ms for its home. So it stays three times as long as the fluid says, and keeps a share that the fluid has given to the others.
We guessed that what is left to gain in this night is all in the cost of calls. The next section tests that.

## Where the night's cores go
The night was played again on twenty other machines, with the CPU time of each of roam's programs and of the tunnel sampled on every node. It scored 0.65.
These are the 160 cores between the 50th and the 100th second, while five jobs ran.

| cores | for what |
|---|---|
| 130 | the jobs' work, which took 4 to 9% more CPU time than natively |
| 8 | idle: granted to a job that was waiting for home. A job has its CPUs to itself, and whole ones |
| 2 to 18, and 7 on average | moves: a process of 300 MB costs about 5 core-seconds, in the tunnels and runners at both ends |
| 7 | calls, in the tunnels, runners and keepers |
| 8 | the hypervisor, the samplers and the rest of the kernel |

**So calls take a quarter of what is lost, and the guess was wrong.** Two more guesses were wrong with it.

- *The appender waits for a keeper that its own workers crowd out.* The keeper waited 30 µs for a core each time it woke, and raising its priority changed nothing.
  A bare UDP echo between two of the machines took 3 to 6 ms on average during the night, against 2.5 ms before it. At 5 ms a call, 130 appenders cannot use more than 22 cores,
  however they are placed. That alone holds the slowest job to 0.4.
- *With less overhead the target would be met.* The fluid itself, given 125 cores where it assumes 160, has a median of 0.72, and needs 147 for 0.90. The real night is 0.07 below
  that fluid. That is each job's start and last wave, which count for much in a job that lasts for three or four process lengths.

With these costs, and machines of unequal speed, the simulator gives this night 0.70, and its timeline looks like the real one. It was then used to try
what placement could still do. Each figure is the mean of twelve seeds' medians.

| | these machines | moved, GB | desktops on a real network |
|---|---|---|---|
| as it was | 0.757 | 75 | 0.825 |
| a home that has guests shares its cores with them like any host | 0.754 | 71 | 0.820 |
| running processes never take another job's cores | 0.747 | 72 | 0.820 |
| no moves between oversubscribed hosts | 0.777 | 50 | 0.813 |
| the last wave starts when twice as many wait | 0.756 | 80 | 0.812 |
| other jobs can use a granted core that is idle (sixteen seeds, against 0.757 and 0.825) | 0.792 | 69 | 0.817 |

The third to fifth rows are on top of the second. Only fewer moves and the idle cores are worth anything. A flat rule against such moves cost small processes 0.016, and kept two callers on a home
that its owner was using, so a move now has to gain more the longer it takes. The idle cores were left: guests do not preempt each other, so a caller that lent its core would wait for
the borrower's time slice after every call, and callers are the slowest jobs already.

**The real night did not gain from any of this**: 0.65 before, and 0.62 and 0.60 after, with a tenth fewer moves. With processes four and eight times as long, roam and the tunnels take
half as much, and the median is still only 0.68 and 0.65. A job lasts for the same few process lengths, so its last wave is as large a part of it. That, and not the overhead, is what to work on next.

## A pool's start
A pool's workers leave home small, and then sleep until it is their turn at the queue's lock. A sleeper's core was given to the next process at once, so some hosts got 30 workers
while half had none, and a hundred had to move again with 300 MB each. Now a process that has not begun its work keeps its core while other cores can be had.
The pool went from 0.66 to 0.74 and from 1.6 to 1.0 moves a process. Sending four times as many small images at once, so that more hosts would fetch the libraries together, gained nothing.
What remains is the lock, at about 25 tasks a second, and a last wave of 11% on machines of unequal speed.

## Three faults of measurement
- **A newcomer started a process on a core that it lost at once**, in a third of the runs of one test. Shares divide the cores that jobs say they have, and a core that has just
  changed hands is in both jobs' reports. The sum is now capped by the cores that hosts say they have.
- **The calling herd overfilled its hosts, and small nodes passed processes round and round.** We had suspected the smaller claims of callers. A trace of the samples showed two other causes.
  CPU time was counted in real cores and waiting in seconds, so on a fortieth of a core any caller seemed to do nothing but wait, and went home. And a call that takes over 200 ms passes for sleep,
  which gave the core away. Rates are now in the host's own cores, and a sleeper's demand falls over 4 s. On 256 nodes the herd went from 53 to 60 moves to 16 to 19, where 16 is the
  least, and the checker's night on 60 nodes from about 700 moves to about 160.
- **Claims seemed never to come to rest on 2,500 simulated nodes.** They do. A job works through its stale reports of spare cores with one round trip for each, and the simulator
  let round trips take no time. At 10,000 nodes nothing else broke, but that start costs 13 million claims.

## Two more that the lab showed
- **Four MPI ranks left a four-core home**, but only in the benchmark. Its native run had ended a moment before, and the node's average load still had it. A job that fits its home now
  starts there without a grant in its first 5 s.
- **A decision took 36 ms with 500 processes that shared cores on 500 hosts**, since each looked at every host. Passing over those that can do no better than one that has failed made it 2 ms.
  We had expected that to mend the healed split of 1,000 nodes, and it did not.

## Memory
A process at a cgroup's limit cannot be stopped for a move, so the runner polls its job's cgroup and pauses the bodies that are growing. The first version
still let one job get another's guest killed, in three ways. All three were found by one case, run again and again.

- Each claim set the limit to what was in use plus what was free, so a job that had overrun crept up claim by claim.
- Several reservations were each checked against the same unused part of the job's grant.
- Running bodies used up the memory that had been granted for one that was arriving, whose pages cannot be paused.

At home a job reused memory that one of its processes had freed, which the node had also counted as free, and so started two where one fitted.

A storm found the opposite mistake. One sibling had doubled its memory, so all were expected to, and fitted no host for ever. That guess now lapses after 10 s of work
without growth. Behind it was another: a full host grants exactly what was asked, and the job wanted one byte more.

**Late growth of all at once was not solved** until [guests could go to the disk](memory.md). Processes of an unknown size that share a node grow side by side until it is full, and then none can finish. That kills one at
home in about a tenth of the runs of one case. Two cures were tried on 30 machines at once, and neither was kept. Counting a process that is still loading its libraries as a full
core admitted fewer, and 36 of 38 runs failed, probably because they then grew in step and none showed its size first. Making room at home for a returning process left 10 of 31 failing.

Watching had its own price. A runner looked at its cgroup more often the nearer it was to its grant, and a small job is always near. Fifty idle runners then took a whole core,
and two fault tests timed out. It now goes by how near the host is to being full.

## Size
The aim was a third of the old 3,765 lines and 111 constants. It is about 3,900 lines and 80 constants, so **that is missed**. The node's side no longer guesses. But the job's side
now has threads, callers, pools and growth to deal with, and telling workers from helpers and breaking stalls are as large as they were.
