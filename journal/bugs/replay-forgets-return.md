# A recovered process slept in its fork for ever

## How it showed
A guest waited for room at home to make a fork, and its host died. It was recovered, but never came home.

## Cause
The scheduler forgets a wish to come home at each arrival, since a move withdraws the call and the body asks again. A replay does not ask again: home already has that call.

## Fix
The process keeps the waiting return until it moves, and puts it to the scheduler again when a replay is over.

## Test
`tests/cases/replay-forgets-return`.

## Cost
None.

## Attacks
A second reader only read the fix, and found nothing.
