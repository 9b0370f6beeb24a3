# A CPU timer's signal came after the timer was cancelled

## How it showed
A program that gave each step a limit of CPU time got the signal outside the step, if it ran away from home.

## Cause
The runner told home of the expiry and let the thread go on. The signal came back a round trip later.

## Fix
The thread stays parked and asks home for its signals (`Request::TakeSignals`). Home has raised the timer's signal by then, since that
news went first. The wait survives a move: it is in the thread's image, a capture at home sets it if such a signal is pending, and the keeper
raises all expiries that it has heard of before it commits.

## Test
`tests/programs/regressions/cancelled-cpu-timer.c`. `small_programs::time::timer_signals` does the same while it is being moved.

## Cost
Each expiry stops its thread for a round trip. Protocol: `Request::TakeSignals` and `ThreadImage::awaits_timer_signal` are new.

## Attacks
See [cpu-timer-twice](cpu-timer-twice.md#attacks). Nothing was found.
