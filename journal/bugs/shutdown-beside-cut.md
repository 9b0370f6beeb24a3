# A cut between two hosts costs a shutdown its guests

Found by a model testing the core.

## How it showed
Before a clean shutdown guests should leave for any node in reach that has the memory. If their host is cut off from an idle
host that home can reach, each guest is still sent there first, which fails after 8 s. The shutdown gives up meanwhile, and
guests are lost although home has room for them.

It failed 3 runs of 3: 7 of 8 guests were left. Without the cut (`CONTROL=1`) all leave at once. Under a plain `roam run`, a single guest was left in 1 run of 4, after five tries at the same host.

## Cause
By reading: `Evacuation::rescue` (`home/src/placement/evacuation.rs`) reserves another host for each guest anew, two at a time, and comes to home only after that move has failed. Nothing remembers that the two hosts cannot reach each other. A guest that the policy keeps trying to move does not count as stranded at all.

## State
Open. `tests/cases/shutdown-beside-cut` shows it, and is expected to fail.
