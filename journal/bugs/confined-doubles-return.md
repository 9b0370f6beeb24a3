# A confined job's terminal doubles a carriage return now and then

Found by a model testing the researcher's commands, at 1505b09d.

## How it shows
Of the 200,000 lines of `roam run --confine . seq 200000` on a terminal, 22 to 59 end in two carriage returns. A screen hides that, but a log by `script` or
`ssh -t` has it, and differs from run to run. It breaks B13.

## Cause, from reading
The inner terminal adds a return to each newline, and `Screen::show` takes that out again, but only within one read. A read that ends between the two leaves it in.

## Fix
A read that ends in a return is followed by another, so nothing is held back for later. Between the two, the relay asks the slave for `FIONREAD`, which waits for the lock of a writer that is between a return and its newline.
That costs an open and two calls for each read that ends in a return.

## What failed
The first fix took the kernel to queue the pair at once. With one further read, one line in 400,000 was still doubled. We guessed that the kernel's worker had queued itself again, and made it 16 reads.
The case then failed now and then: 7 of 187 printouts had a doubled return, with two side by side on four cores. The pair can fall into two of the kernel's buffers, and the first is passed on before the second is filled. That is from memory of the kernel's source, but with the wait none of 743 printouts had one.

## Test
`tests/cases/confined-doubles-return`. Before the fix it failed 4 of 4 runs, each after a right run without `--confine`.
