# A delayed Ctrl-C was lost or doubled

## How it showed
A threaded process that was away and kept using shared memory handled one SIGINT of two, none that was sent just before its input ended, and 44 of 40.

## Cause
The fix of [ctrl-c-hangs-pool](ctrl-c-hangs-pool.md) caused it. A further SIGINT merged with the delayed one, and nothing sent that before an exit.
An access that crossed the signal had it sent again, even if it had been delivered by then.

## Fix
A further SIGINT does not wait. The delayed one is sent before `exit_group`, and is sent again only if it has been cancelled at the deputy's stop.

## Test
`tests/cases/ctrl-c-miscounted`.

## Cost
A second Ctrl-C within the delay can find a worker as it takes a lock.

During the delay the process could still hear of what the sender did afterwards: see [ctrl-c-overtaken](ctrl-c-overtaken.md).
