# A reload made a long job the first to be forgotten

Found by a model testing the operator's tools.

## How it showed
Its record went at the next job's end, while 999 older ones stayed.

## Cause
A new daemon took the jobs in the order of their numbers.

## Fix
It takes them in the order of their ends.

## Test
`tests/cases/reload-forgets-long-job`.

## Cost
None.
