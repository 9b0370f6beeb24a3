# A guest could take the owner's CPU time

## How it showed
A guest made the stub an endless loop and forked. From then on the desktop's owner had only a fair share of his core.

## Cause
A runner lifts all guests' idle priority while it waits for one of them, since a starved guest could not be frozen. Nothing bounded the wait or the lift.

## Fix
Lifts are rationed: 8 s, and then a twentieth of the time (`protocol/src/lift.rs`). A runner has one such budget for slow steps, and one for when it is itself blocked and
its lease is at stake. The daemon has one for each user's steps, so that a new job brings no new budget. It also restores the priority when a runner ends.

A body that computes for 2 s inside a fork or paging script has overwritten the stub, and is ended with that reason. CPU time is the measure because an honest guest can be starved
for any length of time. One that sleeps there stalls only itself.

## Test
`tests/cases/stuck-guest`, and `lift::tests` in `crates/protocol`.

## Cost
Guests that need more than 8 s of lifts to leave a busy owner leave more slowly. `FromRunner` and `Terms` have changed; both stay on one node.

## Attacks
151 guests left a one-core host whose owner kept it busy, on `roam drain --shutdown`, in 8 s (13 s before the fix), and none was lost.
