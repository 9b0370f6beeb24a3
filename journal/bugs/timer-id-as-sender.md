# A POSIX timer's signal lost its details if the timer's ID was the keeper's PID

## How it showed
A program made timers with SIGPROF one after another, as a profiler does for its threads. One of their signals came with `SI_KERNEL` and without its value.

## Cause
The keeper knows a [signal that it has raised for a CPU timer](cpu-timer-sender.md) by its own PID as the sender. But a timer's signal has the timer's ID in that place. Handlers had always been affected, and that fix extended the mistake to `sigtimedwait`.

## Fix
The code must be `SI_USER` too.

## Test
`tests/programs/regressions/timer-id-as-sender.c`, which passed ten times in ten.

## Cost
None.

## Attacks
A second reader found nothing. These gave the native details with `--on` and with `--shuffle 5`, in one run each:
- POSIX timers with every ID up to beyond the program's PID, which raise SIGPROF, SIGVTALRM and SIGXCPU in turn, read from a signalfd, which the case does not try;
- each of these signals from the program itself, by `kill`, `raise` and `sigqueue`;
- both CPU timers through a signalfd and `sigwaitinfo`, and the SIGXCPU of a limit through `sigwaitinfo`. They still come from the kernel.

By reading only: all three places that amend details now look at the code. Signals of descriptors (`F_SETSIG`) were not run.
