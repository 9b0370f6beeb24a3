# A confined job's terminal adds a return to a long run of them

Found by a model trying to break the fix of [confined-doubles-return](confined-doubles-return.md). It breaks B13. 06973583 has it too.

## How it shows
A job prints 100,000 lines that end in up to 59 carriage returns. Under `--confine` the terminal gets 6 to 63 bytes more than without. No screen shows that, but a log does.
With up to 7 returns in a line, the counts are the same.

## Cause, from reading
`read_master` reads at most 16 further bytes while the last is a return. If the last of those is the one that the inner terminal has added, its newline comes in the next read, and the return stays in.

## Test
`tests/cases/confined-lengthens-returns`, expected to fail. It failed 8 of 8 runs. With 60 returns in every line it failed only 4 of 8.
