# One large run of a program kept all later ones from idle hosts

## How it showed
After a Python step of 1,200 MB, twelve Python processes of 10 MB ran at home one at a time, beside idle hosts of 1 GB.

## Cause
A newborn is expected to grow as large as its siblings did. Nothing ever tested that guess, nor those about starts, threads and calls.

## Fix
One rule now stands behind all of them (`crates/sched/src/job/overdue.rs`). It runs after the ordinary rules, and reads only measurements.

- A job that has lacked a core for a second asks its daemon for every idle node, also for those that it believes to be of no use.
- After 20 s of lack beside an idle core, it claims that core and *tries* a process there. Home's own idle cores count too.
- The process needs room for what it has, has allocated or was stated to need, and 16 MB. What its siblings grew to no longer counts for it.
- Trials on a node double each second, so a wide host fills in time. A node that pauses one of the job's guests gets none for 20 s.
- A running process is tried only if it has been where it is for 20 s. So one that is measured to be slower away, and comes back, spends little of its time on trial.

The guesses remain, since they are right for most jobs and act in milliseconds. `roam why` now names a guess as a guess, and not as an exemption.

## Test
`tests/cases/after-one-giant`, and `crates/sim/tests/overdue.rs`.

## Cost
A job whose workers really are too large has some of them paused on hosts, and moved again. A process that mostly reads and writes on an oversubscribed home is away for a few seconds in every 25. The scheduler counts its processes once more, at most 20 times a second.

## Attacks
A second reader read `overdue.rs` and `node/unused.rs`, and found no fault. But two new messages of `roam why` contain "idle core", which two tests of the suite
took for "no reachable node has an idle core". They now ask for the whole sentence.
