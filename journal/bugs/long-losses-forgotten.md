# Losses with long commands drop out of `roam events --lost`

Found by a model checking clients' records.

## How it showed
A host crashed under 150 processes with 60 kB of arguments each, and their parent saw 150 SIGPWRs. `roam events --lost` listed 138, and 69 after home's restart, with no word of the rest. With short arguments it listed all.

## Cause
Both limits on losses count the commands' bytes, and drop whole entries: `LOSS_LIMIT` in `daemon/src/history.rs` (8,192, and one more for each kB), and `LOSS_LIMIT_BYTES` in `home/src/report/file.rs` (4 MB). No document names either.

## Not fixed
It is open. Near a limit an entry could lose its command and keep its PID, as in the roll of unfinished processes. Beyond that the listing should say how many it lacks.

## Test
`tests/cases/long-losses-forgotten`, which is expected to fail.
