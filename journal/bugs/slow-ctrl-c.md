# On a slow machine, a program that was held for memory did not act on Ctrl-C

## How it showed
`second-ctrl-c` failed in an emulated machine with cgroup v2, at its first SIGINT or at its second. It fails the same way natively and with cgroup v1, if the interpreter needs 50 ms to act on the signal.

## Cause
[That fix](second-ctrl-c.md) gave the main loop 2 ms of CPU time or 0.2 s, whichever was over first, and then the time until the next sample. One page fault, or growth from before the hold, had the process held again.
A process that was held while home still had some room, because its allocation would not fit, got no such time at all. So the case could also fail by chance on busy cores.

## Fix
What a hold has to limit is memory, so that is what is counted now (`home/src/process/stops/wakes.rs`). After SIGHUP, SIGINT, SIGQUIT or SIGTERM, all threads of a process that is held for memory at home run until it has taken 2 MB,
or makes a large allocation. One that has done neither after 3 s is left to the samples.

## Test
`tests/cases/slow-ctrl-c`. `second-ctrl-c` now passes in the emulated machine too.

## Cost
The keeper reads two small files every 2 ms for such a process, for up to 3 s.

## What is left
A program that takes more than 2 MB on its way out is held again, on a full home until there is room. So is one that needs [more than 0.5 s](growing-sibling.md) while its other threads go on growing. A handler that waits for a command there does not end either.

## Attacks
A second engineer sent SIGTERM to other programs on a full home. One whose handler calls `exec`, one that stops itself in its handler, one that looks at its flag every 4 MB, and a threaded one that ends at once all ended.
Threaded ones that need 30 ms to end did not, although they had at `a224000`. [That is mended](growing-sibling.md). This case and `requests-fill-home` fail at `a224000`.

Other signals [got the same later](repeated-signal-while-held.md).
