# The oldest losses dropped out of `roam events --lost`

Found by a model reading the daemon's history.

## How it showed
Of a record with 17,000 losses, 16,384 were listed, without a word.

## Cause
The listing came from the daemon's memory alone, which has a limit.

## Fix
The daemon remembers which jobs have had a loss pushed out, and lists those from their files first, in several replies. A higher limit would only have moved the bug.

## Test
`tests/cases/many-losses`.

## Cost, and what is left
Such a listing reads those files, and fails with a message if their disk does not answer. The oldest losses come job by job.
