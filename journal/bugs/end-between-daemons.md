# A job that ended between two daemons was in neither the log nor the metrics

Found by a model testing the operator's tools.

## How it showed
`roam jobs` had the end and a loss, but the log had no line for them, and `roam_lost_processes_total` was 0.

## Cause
A new daemon took every ended job for old news.

## Fix
A job's roll is removed only when a daemon has told of its end. A new daemon logs and counts each ended job that still has one, and the losses since the roll's last change.

## Test
`tests/cases/end-between-daemons`.

## Cost
None.

## What was rejected, and what is left
A job whose daemon went within its first 0.1 s [had no roll](brief-job-between-daemons.md). A loss in the old daemon's last 2 s can be logged twice.
