# A replay waited for ever, although every node was up

## How it showed
A guest grew to 803 MB on a host that had 799 MB for guests, and was paused there. Its body was then lost. It stayed listed as recovering, and its parent waited, with no fault left to pass.

## Cause
Since [replay-too-large](bug-replay-too-large.md) was changed, a replay waits for a lost host that may only be rebooting. It also waited when that host was up and too small, or had used up its seven tries.

## Fix
When no node that is up could ever take the replay, the lost host is asked by name. Nothing is known of a node that is down, so that is still waited for. If it is up and hopeless too, the process ends by SIGPWR after 20 s, as it used to.

The line on the terminal now names the host that is waited for, and points to `roam events`. It pointed to `roam why`, which says nothing of memory for such a process.

## Test
`tests/cases/replay-fits-nowhere`. `replay-too-large` shows that a host which is down is still waited for.

## Cost
Such a process is not kept for a larger node that might be added later.
