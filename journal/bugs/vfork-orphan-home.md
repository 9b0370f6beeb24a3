# An orphan of `vfork` cannot come home before its exec

**Mended** at [its cause](../cause-orphans-of-vfork.md). What follows is from before that.

## How it shows
A parent is killed away while it waits in `vfork`, and its child then makes a call that only home can. The child waits for 20 s, and ends by SIGPWR.

## Cause
The child runs in [its dead parent's body](killed-in-fork.md). A move is of a process with its first thread, and no process can be moved in the middle of a `vfork`.

## Why it is not mended
No attempt was made, for lack of time. The body would have to be captured and rebuilt under the child's PID, which is a new kind of move. The calls that `posix_spawn` makes before its exec need none.

## Test
`tests/cases/vfork-orphan-home`, which is expected to fail.
