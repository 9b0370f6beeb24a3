# A waiter that is sent home gets only a guest's memory there

Found by a model testing [calls that stand](../standing-calls.md), which caused it.

## How it showed
A guest had a thread in the open of a named pipe when its only host shut down. It then grew, on a home of 1 GB.

| home's settings | size | at 1505b09d | before the fix |
|---|---|---|---|
| `reserve = "512M"` | 700 MB | it ends well | it is killed, and ends by SIGPWR |
| the defaults | 800 MB | it ends well | it ends well |
| the defaults | 900 MB | it ends well | it had not ended after 40 s |

## Cause
`runner_for_waits` puts it under home's own runner for as long as the wait lasts. There it met three limits of a guest. The daemon granted it memory by home's rules,
but set its cgroup's hard limit to what the node has for guests, so the kernel killed it. Its grant ended a fifth short of the node. And near the reserve it went to the disk.

## Fix
The hard limit of a node's own jobs is the node's memory, and they take no part in the division of the guests'. That goes for replays too, which their grants still hold.
A runner that has a waiter lets it use all but the last 32nd of home, and pauses it only there. When the wait is over it comes home only once it fits there twice,
since a body keeps its memory until its return is over.

## What was tried
- Bringing it home for real once its runner pauses it. Both rows then ended by SIGPWR, for the second copy.
- The new limits with a return as soon as the wait is over. From 600 MB on, that killed it. Before, the runner had put it on the disk just in time, as it still does for one that is leaving.
- Asking for a third more room than its size. A waiter of 800 MB that needed home for a call then never came, though it was on the disk.

## Cost
A process that does not fit twice stays under home's runner after its wait, where its calls are slower. The keeper then reads home's free memory at each of its turns.

## Test
`tests/cases/waiter-killed-at-home`. By hand, seven sizes from 300 to 900 MB ended well.

## What is left
If such a process needs home for a call while the wait lasts, that call waits too: `tests/cases/large-waiter-recalled`, which is expected to fail.
Placement takes the process for one at home, and so never orders its return.
