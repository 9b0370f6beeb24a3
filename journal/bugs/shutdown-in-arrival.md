# A process went on moving to a host that was shutting down

Found by a model testing the operator's tools.

## How it showed
It was committed there, and lost on its way back.

## Cause
The evacuation looked only at processes that were there already.

## Fix
The keeper fails every move to such a host as soon as it hears, and once a second after that. One that has just been committed [is waited for](shutdown-from-disk.md).

## Test
`tests/cases/shutdown-in-arrival`.

## Cost
None.
