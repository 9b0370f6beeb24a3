# Lending cores to the job that is nearest its end

## The problem
The night's median job is to score 0.92, and its slowest 0.80. One lab night of db09240, on an idle machine, had 0.714 and 0.635, a goodput of 0.795, and 1.46 moves a process
(`night --night-seed 3 --kinds farm,sweep,pool,threads,appender,chatty`). Of its core seconds, 81.3% were work, 6.8% roam's own, 4.4% waits for home, 3.4% the last wave, 1.6% idle beside work, 1.5% the kernel's and 1.0% moves.
So the cores were seldom idle. But the ideal has equal shares and no costs, so under equal shares every job loses all that any job wastes.

## The roofline
A model without machines: 24 cores that can be divided at will, and moves that are free. The mean of 80 nights like the lab's, as median and slowest.

| shares | calls are free | calls cost what they did in that night |
|---|---|---|
| equal | 0.96, 0.83 | 0.86, 0.69 |
| lent once a job's first process has ended | 0.99, 0.85 | 0.91, 0.71 |
| the same, with one process run ahead to find that out | 0.99, 0.84 | 0.92, 0.72 |
| lent blindly, by age and number of processes | 0.98, 0.79 | 0.94, 0.70 |
| lent by one who knows every length | 0.99, 0.84 | 0.95, 0.73 |

**None of these reaches 0.80 for the slowest job while calls cost so much.** An appender takes 1.35 core seconds for each second of work, and a chatty process 1.3.

## The design
Each job estimates its work left (`job/work.rs`), and that goes round with its demand. Every node works out the same loans from that (`node/shares.rs`), and each home keeps its researchers' debts (`node/debts.rs`).

- **A job borrows only if all its work is in sight:** a worker has ended, and none has been born since. So `xargs` borrows only at its end, and a pool never does.
- **A job lends only if it seems to have more left than the borrower.** Until one of its workers has ended, each is taken to be as long as the furthest has come, which is a lower bound.
- **Work left counts as if nothing had been lent.** A borrower whose estimate was wrong thus loses its rank as its debt grows, and a lender gains.
- **A debt outlives its job.** Otherwise one short job after another would borrow for ever.
- **No job borrows in its first 20 s.** That keeps equal shares for short jobs, as `a_newcomer_gets_its_share_and_gives_it_back` has always asked, which is also where the figure is from.

"No later" rests on estimates. A lender with a few very long processes starts those later, and cannot make that up with more cores.

## What each change gains
Simulated, with seeds from 101, which no rule was chosen by (`FIRST_SEED=101 roam-sim lab-means desktop-means`). The switches are in commit 84e7bac5.

| 60 nights like the lab's | median | slowest | goodput | moves a process |
|---|---|---|---|---|
| before these changes | 0.774 | 0.618 | 0.867 | 1.24 |
| **now** | **0.792** | 0.624 | 0.862 | 1.24 |
| without loans | 0.768 | 0.624 | 0.870 | 1.18 |
| with loans in a job's first 20 s too | 0.799 | 0.625 | 0.859 | 1.30 |
| with lenders that move from one shared core to another | 0.792 | 0.618 | 0.857 | 1.34 |
| with a last wave on crowded cores | 0.789 | 0.621 | 0.859 | 1.31 |
| with moves of processes that are nearly done | 0.792 | 0.623 | 0.862 | 1.26 |
| placement at birth only | 0.524 | 0.284 | 0.763 | 0.70 |

| 10 nights of 12 jobs on 30 desktops, with processes of 120 s | median | slowest | goodput | moves a process |
|---|---|---|---|---|
| **now** | **0.869** | 0.502 | 0.843 | 1.38 |
| without loans | 0.811 | 0.526 | 0.862 | 1.31 |
| placement at birth only | 0.516 | 0.228 | 0.800 | 0.83 |

**Every target is missed, except that for moves in the smaller nights.** Loans gain more the more waves a job has, since its first wave goes by before it can borrow. Ten kinds gain there. Appenders and wide pools lose 0.02, so "no later" is not quite kept.
The full-size night was not run.

## In the lab
The same night, one run of each, on different machines. All results were right, and the later commit has other changes too.

| | median | slowest | goodput | moves a process | CPU time over the native, by job |
|---|---|---|---|---|---|
| db09240 | 0.714 | 0.635 | 0.795 | 1.46 | 0.97 to 1.14 |
| with loans | 0.906 | 0.691 | 0.855 | 1.62 | 0.94 to 1.04 |

**That overstates the gain.** The second native run was slow beside its night, which lifts its scores by some 7%, and explains most of the goodput. A median of 0.84 is the fairer figure. Moves rose, to well above their target.

## What did not help
The median of 60 to 80 simulated lab nights. Most changed it by less than 0.005, which is chance. All are in commit 0c324b57, each behind a switch.

| tried | result |
|---|---|
| no move from one shared core to another | -0.013, and 0.15 fewer moves a process |
| moves after no hesitation, or for a smaller gain | +0.001 to +0.006, and more moves |
| three times the hesitation | -0.015 |
| a last wave of two or four processes a core | nothing, and more moves |
| no last wave until a length is known; none on home's cores until then | -0.01 |
| running processes before newborns in the queue | -0.005 |
| more callers on each core | nothing |
| lenders of unknown length taken to be two or four times as long | -0.008 and -0.04, and the slowest -0.05 and -0.08: pools lend although they would end first |
| loans from all later jobs alike, and not from the last | nothing |
| a stronger claim on each host for the borrower | -0.01 |
| no debts | +0.008 to +0.015, at the cost of the slowest job |
| a job with no held process keeps its cores against newcomers | **+0.023, and 1.12 moves a process.** Not kept: one that never ends would keep twice its share |

With processes of 1 MB the median is 0.04 higher, so that is all that cheaper or fewer moves can win.
