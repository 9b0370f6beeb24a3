# A replay waited for ever, although every node was up

## How it showed
A guest grew to 803 MB on a host that had 799 MB for guests, and was paused there. Its body was then lost. It stayed listed as recovering, and its parent waited, with no fault left to pass.

## Cause
Since [replay-too-large](replay-too-large.md) was changed, a replay waits for a lost host that may only be rebooting. It also waited when that host was up and too small, or had used up its seven tries.

## Fix
When no node that is up could ever take the replay, the lost host is asked by name. Nothing is known of a node that is down, so that is still waited for. If it is up and hopeless too, the process ends by SIGPWR after 20 s, as it used to.

The line on the terminal now names the host that is waited for, and points to `roam events`. It pointed to `roam why`, which says nothing of memory for such a process.

## Test
`tests/cases/replay-fits-nowhere`. `replay-too-large` shows that a host which is down is still waited for.

## Cost
Such a process is not kept for a larger node that might be added later.

## The same wait, after a stale report
The case later failed in 6 of 24 runs, and twice running in the whole suite. Home learns a guest's size from its host's reports. The program grows to 500 MB in a third of a second,
and if its host is lost before the next report, the replay is given room for less. It then got room at home, grew to 399 MB, and was paused there for good: nothing searched again with the size that it had shown.
Crashing the host as soon as the program says "ready" showed that in one run of three.

| option | verdict |
|---|---|
| send the size with each call | a read of `/proc` on the path of every call |
| search again while the paused body stays | it holds the room itself, so home's refusal never looks hopeless |
| begin again with a quarter more, as placement asks for a paused guest | a process of 410 MB would end although a node has 450 |
| **begin again after 3 s, with a sixteenth more** | each round either gets further or comes nearer to hopeless |

With the host crashed at once, 14 runs of 14 now end within 28 s, seven of them after a second search.
