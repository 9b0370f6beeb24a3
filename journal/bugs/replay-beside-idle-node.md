# A replay starved on a busy host beside an idle home

## How it showed
The owner of its host took the core, and the replay got next to none for as long as he did.

## Cause
Every order to move a process was refused while it was being replayed.

## Fix
Such an order now ends the replay and begins it again in the new place, if it is paused, held, starved or sent away. One that is merely slow begins again only if that would be over sooner, and at most three times.
The new body is built when the old one is known to be gone, so the two never run at once.

## Test
`tests/cases/replay-beside-idle-node`.

## Cost
What the first replay had computed is computed again.

## Attacks
Twenty short replays ran while each host was drained and opened again in turn, six times over. All gave the right answer, and printed nothing twice.
Whether one was ended just as it finished is not known. By reading, that is no worse than a loss at that moment.
