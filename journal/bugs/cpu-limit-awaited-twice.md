# SIGXCPU comes twice to a process that waits for it

Found by a model mending [cpu-limit-warns-twice](cpu-limit-warns-twice.md).

## How it showed
A process that has computed on a host, and is back at home, takes two SIGXCPUs for each second by `sigtimedwait`.

## Cause
The kernel's second signal is dropped at its stop. One that is taken by `sigwait` or a signalfd makes none.

## State
Open. `tests/cases/cpu-limit-awaited-twice` shows it, and is expected to fail.
