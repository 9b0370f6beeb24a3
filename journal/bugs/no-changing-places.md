# A process that has to come home does not change places with a sibling

## How it shows
Two processes of 600 MB have two nodes of 1 GB. The one that is away has to come home for a write of 300 MB, and stands still on its idle host for as long as the other computes.

## Cause
The sibling [makes way](waits-for-home.md) only for a node that has room, and the host has none until the first has left it.

## Fix
A move needs room for a whole copy, so one of the two has to go to a disk first, and only a host can do that. The runner now puts a guest there once it has waited 5 s to be taken home (`Slot::makes_way`), and placement keeps no room on the host for such a one.
The sibling then fits there and leaves home, and the guest comes home from the disk. No message has changed.

## Test
`tests/cases/no-changing-places`.

## Cost
A guest that waits for home goes to the disk even if no sibling will take its place. Its other threads stand still meanwhile, so one with threads stays there for 30 s in every five minutes only.

## What is left
The sibling needs a core on that host too. A guest whose handler runs more often than every 5 s begins its wait anew each time.

## Tried against the fix
A second engineer had a guest with checked contents go to the disk while it waited for a home that another job had filled. It ran a handler there, and came home whole when there was room, also with threads.
SIGTERM ended it at once. With `--recover` and a second thread, it outlived a crash of that host. Nothing was found.

## On cgroup v2
In an emulated machine, at half the sizes, the guest was lost, with cgroup v1 too. A write of half the size is carried and does not bring the process home, and [the runner's copies of it filled the host](big-call-kills.md).
With that mended, the two change places on cgroup v2 as they do on v1, and the case passed its one run.

`tests/cases/pinned-sibling-fills-home` shows what is still open: the call waits for as long as a pinned sibling computes.
