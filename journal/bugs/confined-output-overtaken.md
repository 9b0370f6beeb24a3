# The next command's output can overtake a confined job's

Found by a model testing the researcher's commands, at 1505b09d. Still open; no fix has been tried.

## How it shows
The terminal is stopped, as by Ctrl-S, while a script runs `roam run --confine . echo first; echo second`. If it goes on after more than 5 s, it shows
`second` and then `first`. After 3 s, or without `--confine`, the order is right. It breaks B13, and B4 for a terminal.

## Cause, from reading
The job's write returns once the inner terminal has it. `Relays::wait` hides the job's end until the relay has passed that on, but gives up after `PATIENCE`.

## Test
`tests/cases/confined-output-overtaken`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
