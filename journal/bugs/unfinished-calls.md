# Four calls were not resumed exactly

## How it showed
The end of a child cut short a `recvmsg` with `MSG_WAITALL` and a control buffer, a `sendmmsg` on a stream and a sleep on a CPU clock, and `sigtimedwait` returned the ignored SIGCHLD.

## Cause
The kernel overwrites the control buffer's room, and counts a message that has gone in part. The time left of any sleep was worked out by the wall clock. And only an untraced process has ignored signals dropped as they are sent.

## Fix
- Such a `recvmsg` stops at its entry, where its room is noted. Its rest is made with a copy of the header (`home/src/trace/control.rs`), unless descriptors have ended it.
- The rest of the last message is sent first, and added to its length.
- A deadline is kept by the call's own clock.
- A `sigtimedwait` for signals that are not blocked stops at its exit, and goes on if it has got an ignored one.

## Test
`tests/programs/regressions/unfinished-calls.c`, and `tests/programs/ipc/unfinished_messages.c` for descriptors, and for moves in the middle.

## Cost
A stop for each `recvmsg` with `MSG_WAITALL`.

## Attacks
The change was reviewed, and its tests were repeated. That found nothing. No further program was written for it.
