# A job was not told that its logs could not be written

## How it showed
With home's disk full, a job under `--recover` ran on unprotected. Its user learnt of that only when a process was lost.

## Cause
A failed write only left a gap in the log, which nobody looked at before a loss.

## Fix
The store keeps its first failure. At the next check for a later image, within a hundredth of `image_seconds`, the job's terminal gets a line and `roam events` a `refused` event. That happens once for each job.

## Test
`tests/cases/log-unwritten`.

## Cost
The event counts among the refusals in the metrics.

## Attacks
Only read. The event and the line come once for each job, so a disk that is emptied and fills again is not reported again.
