# A night on 500 separate machines

## The question
The lab can compute on 24 cores, so its night has six researchers on twelve nodes. Its nodes share one kernel, and with hundreds of them each has a hundredth of a core.
The simulator has the full size, but no gossip over a real network, no runners and no files.

**What does a night of 40 researchers score on 600 machines, and do the promises hold there with `--recover`, crashes, a cut and returning owners?**

The question is about the number of machines and of homes, not of cores. So hosts have one core, and the 40 homes four. No more than 500 machines were to be had, and jobs are scaled to their 620 cores.
