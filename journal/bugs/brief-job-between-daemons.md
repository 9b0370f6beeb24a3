# A brief job that ended between two daemons was never logged

Found by a model mending [end-between-daemons](end-between-daemons.md).

## How it showed
A job whose daemon was killed in its first moment had no line in the log.

## Cause
Its roll marks a job whose end has yet to be told, and the first was written after 0.1 s.

## Fix
An empty roll is made with the job's file. One that cannot be written is left empty instead of removed.

## Test
`tests/cases/brief-job-between-daemons`.

## Cost, and what is left
One more file is made and removed for each job.
