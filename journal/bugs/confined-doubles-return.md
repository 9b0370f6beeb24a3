# A confined job's terminal doubles a carriage return now and then

Found by a model testing the researcher's commands, at 1505b09d. Still open; no fix has been tried.

## How it shows
Of the 200,000 lines of `roam run --confine . seq 200000` on a terminal, 22 to 59 end in two carriage returns. A screen hides that, but a log by `script` or
`ssh -t` has it, and differs from run to run. It breaks B13.

## Cause, from reading
The inner terminal adds a return to each newline, and `Screen::show` takes that out again, but only within one read. A read that ends between the two leaves it in.

## Test
`tests/cases/confined-doubles-return`, which is expected to fail. It failed 4 of 4 runs, each after a right run without `--confine`.
