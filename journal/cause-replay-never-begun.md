# A replay that never began counted as a loss

## The problem
In [a storm](outside-check.md#at-3ad33f8) a host restarted, and its new daemon offered room while a job's link to the old boot was not yet known to be dead. Six replays were sent over that link.
A replay is the live body at once, so each was "lost" a moment later. One process then ended by SIGPWR at its second real loss. [The earlier fix](bugs/replay-on-dead-link.md) covers only links that are known to have ended.

## Options
- **Probe the link before each replay.** That costs a round trip, and the link can still die just after it.
- **Compare the boot in the reservation with the link's.** That misses a runner that has died or hangs.
- **Chosen: count no loss until the host has asked for the log.** The limit of three is for a process that brings its hosts down, and before that request none of its code has run there.
  Such a loss is one of the node's seven tries, like a file that it lacks. So an image whose mere building kills every runner still comes to an end.

## Test and cost
`tests/cases/replay-never-begun` stops a runner, has a replay sent to it, and kills it. Without the fix the next loss is final. There is no new message, and no cost beside 6ea925e.
