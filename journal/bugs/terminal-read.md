# An ignored signal cut a raw terminal's read short

## How it showed
A read that waited for `VMIN` bytes returned fewer when a child ended, and each such end started `VTIME` again.

## Cause
Neither was known to the code that resumes calls.

## Fix
The keeper reads the terminal's modes (`home/src/trace/terminal.rs`). A read with fewer than `VMIN` bytes goes on for just those that are missing, and `VTIME` is kept as a socket's timeout is.
Like that, it can end late by its length once, since the keeper does not see a native read begin.

## Test
`tests/programs/regressions/terminal-read.c`.

## Cost
A look at the descriptor for each short or interrupted read that the keeper sees.

## Attacks
Reading the code showed a gap: where the keeper had seen a read begin, it counted `VTIME` from then and not from the latest byte ([mended](trickling-terminal.md)).
