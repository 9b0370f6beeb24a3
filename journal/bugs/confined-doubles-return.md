# A confined job's terminal doubles a carriage return now and then

Found by a model testing the researcher's commands, at 1505b09d.

## How it shows
Of the 200,000 lines of `roam run --confine . seq 200000` on a terminal, 22 to 59 end in two carriage returns. A screen hides that, but a log by `script` or
`ssh -t` has it, and differs from run to run. It breaks B13.

## Cause, from reading
The inner terminal adds a return to each newline, and `Screen::show` takes that out again, but only within one read. A read that ends between the two leaves it in.

## Fix
A read that ends in a return is followed by another at once. The kernel queues the pair together, so nothing is held back for later. With one further read, one line in 400,000 was still doubled, probably since the kernel's worker had queued itself again. So there are up to 16.

## Test
`tests/cases/confined-doubles-return`. Before the fix it failed 4 of 4 runs, each after a right run without `--confine`.
