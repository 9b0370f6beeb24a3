# A shutdown moves a guest off another host

Found by a model running `tests/outside/run --weather routine`. 1505b09d has it too. Still open.

## How it shows
A guest is moving from n1 to n2, by `roam move` or `--shuffle`, when n1 shuts down. It arrives, and at once moves on to a third node. `roam events` says that its host was shutting down, which n2 was not.
That undoes the user's move, and copies the whole process in vain. In the first sighting it also took the guest to [a drained node](arrival-after-drain.md).

## Cause
By reading: `Evacuation::rescue` takes a guest for stranded unless the policy is moving it, reserves room and posts an order. That waits behind the move under way, and does not name the host that it is meant to clear.

## Test
`tests/cases/stale-evacuation`, which is expected to fail, and did in 4 of 8 runs. With `NO_SHUTDOWN=1` it passes.
