# A replay was sent to a desktop that its owner had closed

## How it showed
It was put on the disk there, and stayed "recovering" beside an idle home.

## Cause
A replay asked for room as a user's `roam move` does, which is granted whatever the owner is doing.

## Fix
Its request yields to the owner: a host that is sending its guests away refuses it. If the owner comes later, [the replay leaves](replay-beside-idle-node.md).

## Test
`tests/cases/replay-at-owners-desk`.

## Cost
Protocol: a request for a reservation has a new field, and can name several nodes to avoid.

## Attacks
Twenty short replays ran while each host was drained and opened again in turn, six times over. All gave the right answer, and printed nothing twice.
Whether one was ended just as it finished is not known. By reading, that is no worse than a loss at that moment.
