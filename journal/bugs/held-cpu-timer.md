# A process that had been held never handled its CPU timer's signal

## How it showed
In two of sixteen [storms](../outside-check.md), a newborn that had waited for a core set `ITIMER_PROF` or `ITIMER_VIRTUAL`, and computed for ever while it waited for the handler.
Every move of it was refused, since it had "to attend to a signal" first.

## Cause
A process that has been held [catches up](signal-kills-held.md) before it takes a signal. The keeper puts the signal aside, sends it again later, and knows it then by its own PID in the details.
But the keeper also raises the CPU timers that expire on hosts, and so it made every SIGPROF, SIGVTALRM and SIGXCPU with its PID look like the kernel's. That was done first. So the signal seemed new, and was put aside again without end.

## Fix
The details are changed only once the signal is going to be delivered.

## Test
`tests/cases/held-cpu-timer`.

## Cost
None.

## Attacks
Eighteen Python processes on three cores, with a repeating `ITIMER_PROF`, a repeating `ITIMER_VIRTUAL` or `RLIMIT_CPU`, all ran their handlers, under placement and under `--shuffle 100`.
