# A night on 500 separate machines

## The question
The lab can compute on 24 cores, so its night has six researchers on twelve nodes. Its nodes share one kernel, and with hundreds of them each has a hundredth of a core.
The simulator has the full size, but no gossip over a real network, no runners and no files.

**What does a night of 40 researchers score on 600 machines, and do the promises hold there with `--recover`, crashes, a cut and returning owners?**

The question is about the number of machines and of homes, not of cores. So hosts have one core, and the 40 homes four. No more than 500 machines were to be had, and jobs are scaled to their 620 cores.

## The answer, at `f1cf9f2`
Seed 41: 40 jobs of all twelve kinds, with 60 to 240 processes each and 3,600 in all, of 9 to 29 s and 25 to 200 MB. Cold caches, `baseline = "x86-64-v3"`, and **one run each**.
A round trip takes 2 ms or more, the tunnels use the machines' own cores, and at this size a first packet to a machine can take seconds. `roam-bench machines` played and judged them.

| night | native results | median | slowest | goodput | moves a process | longest that a node idled beside waiting work |
|---|---|---|---|---|---|---|
| plain | 40 of 40 jobs | 0.496 | 0.325 | 0.537 | 2.29 | 23 s |
| `--recover` for 37 jobs, and owners back on 100 machines after 45 s | 40 of 40 | 0.503 | 0.106 | 0.528 | 2.36 | 21 s |
| the same on 476 machines, with crashes and a cut | 37 of the 37 | 0.340 | 0.095 of the 37 | 0.431 | 2.67 | 21 s |

**The target of 0.90 and 0.80 is far off.** The third median counts the three jobs without the flag as 0, and its ideal still has the crashed machines.
All three are from before [hosts were filled evenly](five-hundred-cores.md#the-fourth-question), and were not repeated.

### Where the plain night went
At the peak, 450 of the 620 cores did work, and that work took 1.12 times its native CPU time. So no job could expect over 0.65.
Of all core-seconds but the last wave's, work had 58%, cores that idled beside waiting work 11%, other programs (mostly the tunnels) 9%, waiting for home 9%, roam 6% and the kernel 6%.

- **Half of the moves were second ones**, because a node "had more to run than cores". Processes of 20 s pay for such a move thirty times as dearly as the target's.
- **Processes with two threads hop between hosts of one core**, 4 to 9 times each. No such host can satisfy them. Desktops are wider, so this was left.
- **The larger appender ran on 25 cores for its last 100 s**, beside an empty cluster. It makes 1,000 writes a CPU second, each of which waits for a trip.
- **Under `--recover`, the three table jobs took 230 to 250 s instead of 51 to 85.** Three times a log could not be written, since "home's disk is too slow". Most likely the 200 MB that each process reads are logged for each.

### The faults
After 58 s, 50 hosts were destroyed, which took up to 12 s. After 103 s, four homes and 30 hosts were cut off from the rest for 20 s.

| promise | what the record shows |
|---|---|
| 1, at most one copy | no line of output was doubled, in 290 replays and 366 rejoinings. **The copies themselves were not watched** |
| 2, no output lost or out of order | each process of the 37 jobs wrote its native lines, in their order |
| 3, home's identity and time | only chatty checks its PID and its clock, and found nothing in 323 processes. Signals and listings were not checked |
| 4, a loss is seen within 10 s | the three jobs without the flag lost 21 processes. Their launchers had seen the first and exited 9.5 to 9.9 s after the first machine was ordered destroyed. No job hung |
| 5, no wait of 30 s beside an idle node | 21 s at most, while the jobs had more threads than there were cores |

All bodies had rejoined within 7 s of the order to heal. Replays were slow to get a core in the full cluster, and some ended over a minute after the crash.
Owners had their cores at once: in the next minute guests took 0.5% of them and roam 2.4%. **Their memory was free after 29 and 35 s at the median, but on a fifth of the machines only after the 60 s, and at worst after 149 s.**
A guest leaves on 2% of a machine, which is little of one core, and such a host held up to seven.

### What went wrong in running it
The second night was meant to have the faults, but they were never ordered. The next try never began, because its start time passed before the machines had heard of it, and it cost 20 of them. Four more were lost between runs.
The machines stood idle for about half of the 70 minutes for which they were held.
