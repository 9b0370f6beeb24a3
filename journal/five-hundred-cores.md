# One home and 500 separate cores

## The question
At `6ea925e`, three of six ordinary jobs kept only 3 to 21 of 480 separate cores at work. The keeper now has a tracing thread for each core, programs start on their hosts, and input is relayed.
The lab shows each of those rates alone, with guests that sleep. It has 24 cores that can compute, so it cannot show whether a whole job fills 500, how soon, or what limits it then.

**Does each kind of job get 90% of 504 cores within 20 s from a home with eight, and where does the rest go?** 63 machines with eight cores, like the desktops of the target, are the fewest that answer it.

## The first answer, at `b9d2b0f`
Linux 7.3, `baseline = "x86-64-v3"`, a round trip of 2 ms or more, and tunnels that use the machines' own cores. The machines' speeds differ by half. **One run each**, with seed 31 and cold caches.
Every job that ended had the results of a native run there, and no process was lost. The jobs are two waves of short processes, so their start and end weigh five times as much as in the target's.

| job | size | turnaround, s | efficiency | 90% of the cores after, s | cores at work then | moves a worker | home: ms, trips, MB out for each |
|---|---|---|---|---|---|---|---|
| farm | 1,008 × 25 s × 100 MB | 55 | 0.891 | 3.5 | 491 | 1.23 | 20, 2, 0.4 |
| scripts | 1,008 × 25 s × 100 MB | 67 | 0.748 | 10.5 | 488 | 1.09 | 75, 30, 0.5 |
| table | 504 × 39 s × 200 MB | 62 | 0.631 | 7.5 | 494 | 1.01 | 27, 10, 0.9 |
| ticker | 1,008 × 25 s × 100 MB | 87 | 0.568 | never | 400 | 1.73 | 123, 2,093, 1.2 |
| imports | 1,008 × 28 s × 100 MB | 118 | 0.482 | 46 | 480 | 1.26 | 120, 99, 2.2 |
| pool | 504 workers, 1,512 × 14 s × 100 MB | 87 | 0.475 | 49.5 | 450 | 1.09 | 107, 43, 21 |
| pipelines | 1,008 × 12.5 s × 100 MB | cut off at 150 | none | never | 410 | 1.45 | 73, 134, 0.9 |

Nothing collapses any more, and no thread of the keeper is the limit. The pipelines were cut off by a limit that was set too low: their longest process alone takes some 118 s on an average machine, and it was the only one left.

- **Table** loses a quarter to its tail: with one wave, the job ends with its slowest host.
- **Ticker** left all at once and unevenly. Some 700 processes wanted 400 cores beside 100 idle ones, and 673 moved from host to host for having lacked a core.
- **Imports:** nothing left for 9 s, and 24 processes in the next ten. Then 650 guests slept for 25 s on 62 cold hosts, while home's CPU and link were not busy. Sleepers count as idle, so hosts got two for each core.
- **Pool:** 86 workers took their first task at home, grew to 100 MB there, and left one a second while 70 cores stood idle.

## Workers that wake at home
The lab shows the pool's fault with no host at all: of 500 workers, 41 to 65 ran on a home with four cores, in four runs of six.
When a pool wakes, all its workers are held and then tried anew. But a held one has the queue's lock, so those that are tried fall asleep, count as helpers, and let all the others in. Whoever got a task in the next second became a worker without being given a core.

| option | running at home, of 500 |
|---|---|
| hold a *sleeper* when it allocates 16 MB or has computed for 30 ms, if home's cores are taken | 42 to 44. A wrong guess: most were on probation again |
| **the same for a pool's worker on probation** | 4 to 6 |

Simulated nights do not change by it: a median of 0.797 in the lab's and 0.883 on desktops, with and without. Their pools are too narrow.

## The second question
Since then, hosts get [the whole trail](trail.md) of a start at once, waking workers are held, and placement moves less. Sixty cold hosts that all compute cannot be had in the lab.
**Do imports, the pool and the ticker now fill the same 504 cores, and what do processes of two minutes score?**

At `f948b76`, on 63 other machines and with seed 32, one run each, with native results:

| job | turnaround, s | efficiency | 90% of the cores after, s | moves a worker | home: ms, trips, MB out for each |
|---|---|---|---|---|---|
| pool | 77 | 0.530 | 36.5 | 1.02 | 90, 36, 10 |
| imports | 110 | 0.521 | 39.5 | 1.18 | 98, 100, 2.3 |
| ticker | 98 | 0.502 | never | 1.55 | 128, 2,091, 1.4 |

That is too little to go on to longer processes, so the machines were given back. The events name three further causes.

- **Imports** no longer slept on cold hosts, but only two were on their way at a time, until the rule of 20 s sent the rest. Home had begun 256 starts side by side, for joblib's sake, and so made the *front* of the queue large.
  Large images cross the link two at a time, and once one newborn has found no place, all others of its kind are passed over.
- **The pool's** workers were now held at their allocation. But 388 had first been let in as helpers, had each taken a task at home and grown in it by some megabytes, and left 13 a second.
- **The ticker's** newborns went about 19 each to the first 54 hosts, and none to the other eight. A host is filled by load, of which a caller has 0.4. This is not mended.

## The third run
Small newborns now pass large ones, home makes no starts side by side while hosts have idle cores, and a pool counts as workers as soon as one has begun a task on a busy home. The question is the second one again.

These 63 machines were a third slower, a round trip took 3 ms, and one process took 26 to 48 s natively. Seed 33, one run each, with the three changes together:

| job | turnaround, s | efficiency | 90% of the cores after, s | cores at work after 20 s | home: ms, trips, MB out for each |
|---|---|---|---|---|---|
| pool, 1,512 × 17 s | 88 | 0.587 | 25.5 | 325, where the second run had 245 | 88, 49, 4.1 |
| imports, 1,008 × 38 s | **cut off at 150**, with 14 processes left | none; under 0.51 | 40 | 289, where it had 53 | 126, 145, 1.9 |

Both queues now move: 500 scripts had left after 7 s, and all of the pool's workers after 18 s. **Neither meets the 20 s, so longer processes and 2,000 cores were not tried.**

- The pool's workers leave some 30 a second, and then queue for their tasks. With three tasks each, the slowest hosts make a fifth of the loss.
- **Imports did not gain.** Its guests sleep while their hosts are cold, so hosts are filled unevenly, as by the ticker, and the tail took 29% of all core-seconds. Some 60 guests still slept after 50 s; why is not known.
  The next step is to count a newborn as a whole core until it has computed, and to fill hosts by their speed.

## The fourth question
Hosts are now filled evenly and by speed, a host leaves a slow relay, and a pool's worker costs home's link 55 kB instead of 4 MB. The simulator says that this mends the three runs above, but it has no tunnels and no stolen time.
**Do imports, the pool and the ticker now fill 504 cores within 20 s, and what do they and the table score with processes of two minutes?**

At `51cef44`, on 63 other machines with a round trip of 1.2 to 2.4 ms, seed 42, one wave and one run each. The table was not run, for lack of machine time.

| job | turnaround, s | efficiency | 90% of the cores after, s | cores at work then | moves a worker | home: ms, trips, MB out for each |
|---|---|---|---|---|---|---|
| pool, 504 workers, 1,512 × 48 s × 100 MB | 213 | 0.669 | 27 | 488 | 1.09 | 117, 43, 2.4 |
| imports, 504 × 150 s × 100 MB | **cut off at 300**, with 8 processes left | none; under 0.50 | 26.5 | 491 | 1.11 | 146, 120, 0.9 |
| ticker, 504 × 120 s × 100 MB | **cut off at 300**, with 370 left | none; under 0.40 | never | 195 | 1.23 | 789, 7,506, 9.5 |

**None meets either target, so 2,000 cores were not tried.** Every process that ended had its native result, and none was lost.

- **Imports** filled the cores in 26.5 s instead of 40, and evenly. 496 processes had ended after 217 s, which would have scored 0.69. The other eight were all on one host, and stayed there beside 496 idle cores.
  By the cut each had used 229 s of CPU time, where that machine had needed 148 natively. Its hypervisor took over a core meanwhile, so it had most likely become slow. **That they would have ended was not shown.**
  A likely reason why none moved: a host's speed is learnt from the workers that end there, and none had.
- **The pool** lost 21% to its tail, since tasks of one length take 1.8 times as long on the slowest machine as on the fastest. Its start was no quicker than before, although home sent less: nothing worked for 9 s, and then 25 cores joined each second.
- **The ticker was far slower than in the earlier runs, and two causes cannot be told apart.** The hypervisor took five of home's eight cores, and home served only 13,000 calls a second of the 50,000 that were wanted.
  And the even filling failed: 16 hosts never had a guest, while most others had 8 to 16. The simulator had left none empty.
