# A held newborn died of a signal under --max-cores

## How it showed
A model checking a record of requests against the promises sent SIGUSR1 to twelve held newborns, whose first call sets a handler. Up to five died of it.

## Cause
The limit on cores held such a process again during its turn to catch up. Only a newborn's hold was lifted for that turn, so it ran out before the process had run.

## Fix
A hold for the limit on cores is lifted too while the turn lasts.

## Test
`tests/cases/held-dies-at-core-limit`.

## Cost
A job exceeds `--max-cores` by those turns, each of which lasts 0.9 s at most.
