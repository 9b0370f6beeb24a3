# A host that failed every move was chosen for ever

## How it showed
With one host's disk full, two processes shared their home's core beside another, idle host.

## Cause
A failed move was held only against the process, and each home asks hosts in a fixed order. `roam why` then said that the process had to be at home.

## Fix
A job asks last those hosts to which its moves have failed, the latest last of all. They are not shut out, since the fault may be the process's, and other jobs are not affected.

## Test
`tests/cases/full-disk-host`.

## Cost
None.
