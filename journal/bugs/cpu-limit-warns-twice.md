# SIGXCPU comes twice after a stay away

Found by a model testing the core.

## How it showed
A process that has computed on a host and is back at home gets each SIGXCPU twice: from the keeper, which counts all its time,
and from the kernel, which counts the time at home. So a program that saves its state at the first warning and stops at the
second loses its second of grace.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both. With limits of 1 s and 5 s it got 8 signals, and natively 4. On a host it also reads a soft limit that has not risen, where Linux adds a second at each signal.

## Cause
By reading: `CpuWatch::check` (`home/src/process/cpu_limit.rs`) sends SIGXCPU by the whole CPU time, and leaves the soft limit as it is. So home's kernel reaches that limit too, a little later.

## Fix
At its stop, a SIGXCPU of home's kernel is dropped if the keeper has warned of that second already.
The first attempt raised the soft limit with each warning, as Linux does. That needs `CAP_SYS_RESOURCE`, which root may lack, and failed with EPERM in a container.

## Test
`tests/cases/cpu-limit-warns-twice`.

## Cost, and what is left
One that takes SIGXCPU by `sigwait` or a signalfd makes no stop. [That was mended later](cpu-limit-awaited-twice.md).
