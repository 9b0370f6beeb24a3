# A process died of a signal that it had blocked

## How it showed
Its first thread had ended, the other blocked SIGTERM, and it exited with that signal pending. Its parent saw a death by SIGTERM.

## Cause
[The look for an overdue signal](killed-but-succeeds.md) counted the mask of the first thread, which stays as a zombie.

## Fix
Threads that have ended do not count. Nor do they when `kill` waits for its victim, which took half a second here.

## Test
`tests/programs/regressions/blocked-but-killed.c`.

## Cost
None.
