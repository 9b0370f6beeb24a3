# A subreaper was not told of the time that an adopted zombie had spent away

## How it showed
A process computed away and ended, and its parent ended without reaping it. The subreaper's `wait4` gave nearly no CPU time for it, or gave that time to the parent.

## Cause
A dead process's account went to its parent of that moment, and ended with that parent. Only [living orphans](orphan-cpu-time.md) were given to their new one. And the kernel hands a zombie over before the keeper hears of the parent's end, so
when one had gone, the keeper could not tell which of the two had reaped it.

## Fix
In a job that has a subreaper, a further filter shows every `wait4` and `waitid`, so the keeper knows which zombies a parent has reaped. When a process has ended, the accounts of the others go to their new parent, or to the nearest subreaper if they have
gone already. A subreaper's own questions first do that for all that have ended, since it may hear of them sooner than the keeper.

## Test
`tests/programs/regressions/adopted-zombie-time.c`. Its parent now also reaps one child, which must count for that parent alone.

## Cost
In such a job each wait takes two stops and a walk through the list of processes. A subreaper outside the job, such as a user's systemd, costs nothing.

## What is left
A process with a seccomp filter of its own can be given no other. It [is followed instead](filtered-parent-time.md).

## Attacks
A second reader ran a tree of 27 workers, with orphans, zombies and subreapers at two levels, of which one asked late. The sum was 1.39 to 1.44 s for 1.35, away and shuffled, and 0.29 s at 6753109. Stopped children, and `multiprocessing` and `asyncio` under a
subreaper, were as natively.

Reaping 800 zombies that had been away took 5.8 s instead of 0.2, since each wait looked at all of them. A wait now looks only at the child that it names, and they take 0.4 s (`tests/programs/regressions/many-adopted-zombies.c`).

The changed case keeps its old demand, adds three, and also runs shuffled. It is stricter than before.
