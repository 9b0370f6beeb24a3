# SIGXCPU comes twice to a process that waits for it

Found by a model mending [cpu-limit-warns-twice](cpu-limit-warns-twice.md).

## How it showed
A process that has computed on a host, and is back at home, takes two SIGXCPUs for each second by `sigtimedwait`.

## Cause
The kernel's second signal is dropped at its stop. One that is taken by `sigwait` or a signalfd makes none.

## Fix
After each of the keeper's warnings the process is made to raise its soft limit, as Linux would have. That takes no privilege. The kernel then never reaches the limit that was warned of.
A process that is away does so on its return.

## Test
`tests/cases/cpu-limit-awaited-twice`.

## Cost, and what is left
One stop and three calls for each warning. A process with a seccomp filter of its own is not made to call, and a guest still reads its old limit: `tests/programs/regressions/cpu-limit-stays-away.c`.
If the kernel's warning is due within the moment of that stop, it still comes.
