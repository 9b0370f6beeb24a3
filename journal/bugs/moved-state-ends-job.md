# A running job counted as killed once its file had been copied

Found by a model testing the operator's tools.

## How it showed
After the state folder was moved and the daemon reloaded, `roam wait` gave 137 for a job that went on and ended with 0.

## Cause
Only a lock showed that the keeper lived, and a copy has none. The keeper then wrote the end to the old file.

## Fix
The keeper names itself in the file, by PID and start time. At a job's end the daemon compares its own file's length with the keeper's, and adds what is missing.

## Test
`tests/cases/moved-state-ends-job`.

## Cost
One more write and one `stat` for each job. The copy gets no timeline.
