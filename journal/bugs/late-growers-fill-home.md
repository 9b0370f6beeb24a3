# Turns filled home before the workers' last growth

Found by a model trying to break the fix for [servers that waited](largest-growers-wait.md), which had brought it.

## How it showed
Twelve workers load 155 MB, compute, and take 350 MB more at the end, on a home of 2 GB. The job stalled, and the kernel killed workers. Before that fix all ended well, within 20 s.

## Cause
The running worker's size was taken for its last. The held ones grew to that in their turns, into home's last memory, and then none could finish.

## Fix
In `sched/src/job/turns.rs`, no turn grows or allocates into home's last memory. On a home that is short, only a process that needs no more gets turns.

With that alone all ended well, but after 41 s, since the queue still filled four fifths of home to no purpose. It now gets more than a quarter of the spare memory only if all of it fits in those four fifths.

## Test
`tests/cases/late-growers-fill-home`.

## Cost
`largest-growers-wait` fails again. Until their last growth, nothing tells these workers from its servers, and a death is worse than a wait.

## What is left
A queue that does fit can still leave too little, if each worker later needs over a fifth of home more.

`tests/cases/turns-leave-too-little` shows what is still open: eight workers that each need 700 MB more are all held on a full home.
