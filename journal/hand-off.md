# The hand-off

## The problem
Three machines take part in a move, any of them can die or be cut off, and the process may be inside a call that home is
half way through. At most one copy may run, and no call may be made twice or be dropped.

## The decision
Home drives every step and commits alone, in one assignment. The other option, in which the source hands over to the
destination and tells home afterwards, saves a round trip. But a cut between its last two messages leaves home not knowing
which copy lives, and a round trip is nothing beside the copy:

| one move, lab, cold caches, busy machine | unshaped | 1 Gbit/s |
|---|---|---|
| 1 MB, home to host | 28 ms | 45 ms |
| 1 MB, host to home | 13 ms | 22 ms |
| 800 MB, home to host | 2.0 s | 7.4 s |
| 800 MB, host to host | 2.5 s | 7.2 s |

The process was frozen for all of that, until [drafts](pre-copy.md) came. The image's description passes through home, which has to serve its files anyway;
the pages do not.

## Calls in flight
There is no message to cancel a call. The keeper parks the deputy's threads, which leaves each call either finished or not,
and answers the finished ones. `Freeze` follows on the same link, and means that whatever has no answer by now never
happened. A signal means the same for its thread.

That leaves calls that cross the order on the wire. **The first version was wrong here.** It dropped them when `Frozen` came
back, since they arrive before it. But a move can be given up before `Frozen` comes, when the destination dies. A crossing
call would then have been carried out, and made again by the thawed body. We found it by reading, while adding the failure
paths. Now both sides count withdrawals for each thread and every call carries the count, so no timing matters. For the
same reason every answer names the move that it belongs to: a late `Frozen` must not pass for the next move's image.

## vfork
A thread inside a real `vfork` cannot be stopped, so it could not be brought home if its child needed that. Turning it into
a fork loses `posix_spawn`'s errors. Instead both sides clone with shared memory and the tracers do the waiting. The child
counts as one more thread of its parent's memory until it execs, and can come home with it.

## What is left open
A destination that dies between `Ready` and `Run` loses the process, though the old copy was whole a moment before. Keeping
the old copy until the new one is heard from would not help: home cannot know that the new one never ran.
