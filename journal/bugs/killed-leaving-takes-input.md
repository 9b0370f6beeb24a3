# A process that is killed as it leaves still takes input

Found by a model trying to break the fix of [killed-in-return-takes-input](killed-in-return-takes-input.md). It breaks B13. 06973583 has it too.

## How it shows
A worker waits in `read` on a pipe or a socket, and is frozen for a move from home to a host. It is sent SIGTERM, and an item is written 100 ms after `kill` has returned.
It takes the item and dies, so no other reader gets it. So does one with a second thread, and one that moves between two hosts.
Nothing is taken without the move. Nor was it in a freeze between hosts of over a second, which was given up.

## Cause
The signal made the keeper give the move up, and the check for it was made only after a move that had succeeded. The process was put back into its call at home, and that found its data first.

## A wrong guess
That a deputy was put back into the call. A check at that place changed nothing, since the process had never left, and it was taken out again.

## Fix
`dies_at_home_after_move` is asked after any move that leaves the process at home. That costs two readings of `/proc` for a move that is given up in such a wait.

## Left
[A move that succeeds](killed-in-short-move-takes-input.md), for which that guess was right. We had missed it because this case's move, the first to its host, is always given up.

## Test
`tests/cases/killed-leaving-takes-input`. It failed 8 of 8 runs without the fix.
