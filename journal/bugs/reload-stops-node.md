# A reload with a wrong setting stopped the node

## How it showed
A wrong `name`, `address`, `cache` or `identity` passed `roam daemon --check`. The daemon then gave way to a successor that could not start, and the node's users could start, list and end no job.

## Cause
The check read the settings, but held none of them against the machine.

## Fix
Run by root, the check now loads the identity, makes and removes a folder where the state, cache and socket would go, and binds the address (`daemon/src/preflight.rs`).
The daemon runs it once more before it gives way, and says which port it holds, so that a new port is tried too. A file that an administrator names with `--config` is only read, as before, since it may be for another machine.

## Test
`tests/cases/reload-stops-node`.

## Cost
`roam daemon --check` now fails on a node that is in no cluster, as the daemon would.

## Attacks
Wrong values of `metrics`, `state` and `cache` were survived. One of `guests_cgroup` was not ([mended](reload-wrong-cgroup.md)).
