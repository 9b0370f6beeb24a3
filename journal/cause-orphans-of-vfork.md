# An orphan of `vfork` has no body of its own

## The problem
Until its exec, a child of `vfork` runs in its parent's body. If the parent is killed meanwhile, that body is kept for the child. But the child [could not come home](bugs/vfork-orphan-home.md), and [was not recovered](bugs/vfork-orphan-lost.md).

## Options
| way | verdict |
|---|---|
| fork the body under the child's PID when the parent dies, and take an image | Not built. It needs a new record, epoch and mailbox at home while the child has a call in flight, and it leaves the case in which the host is lost first, where there is no body to fork |
| make every `vfork` at home | Not built. Each `subprocess.run` of a large guest would cost a return |
| leave the body as it is, and have the dead threads stand still for good | Taken |

## The cure
A child of a living parent could already come home and be replayed. Only two things stood in the orphan's way.

- **The image still had the parent's threads**, whose deputies were gone, so home refused it. Home now drops them from the image, with the parent's CPU timers. The memory is rebuilt in the child's deputy, which has shared it all along.
- **The parent's threads were stopped by orders that no log has**, so a replay would have let them run on, and the log was given up. There is now one order for that, `Orphan`, which is logged. A replay runs the parent up to that point.
  That also holds if the order is given after the host has gone, or during the replay.

## Tests
`tests/cases/vfork-orphan-home`, with a small parent and with one that is pre-copied. `vfork-orphan-lost`, `vfork-orphan-replayed` and `vfork-orphan-in-replay` kill the parent before the crash, after it, and during the replay.

## Cost
None for any other process. Until its exec, `roam ps` lists the orphan under its parent's PID, and it can move only home.
Its loss was recorded under that PID too, as the outside check found. The event now has the orphan's own (`vfork-orphan-named`).
