# A POSIX timer's signal lost its details if the timer's ID was the keeper's PID

## How it showed
A program made timers with SIGPROF one after another, as a profiler does for its threads. One of their signals came with `SI_KERNEL` and without its value.

## Cause
The keeper knows a [signal that it has raised for a CPU timer](bug-cpu-timer-sender.md) by its own PID as the sender. But a timer's signal has the timer's ID in that place. Handlers had always been affected, and that fix extended the mistake to `sigtimedwait`.

## Fix
The code must be `SI_USER` too.

## Test
`tests/cases/timer-id-as-sender`, which passed ten times in ten.

## Cost
None.

## Attacks
None by anyone but the fix's author.
