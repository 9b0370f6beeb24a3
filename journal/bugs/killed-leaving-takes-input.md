# A process that is killed as it leaves still takes input

Found by a model trying to break the fix of [killed-in-return-takes-input](killed-in-return-takes-input.md). It breaks B13. 06973583 has it too.

## How it shows
A worker waits in `read` on a pipe or a socket, and is frozen for a move from home to a host. It is sent SIGTERM, and an item is written 100 ms after `kill` has returned.
It takes the item and dies, so no other reader gets it. So does one with a second thread, and one that moves between two hosts.
Nothing is taken without the move. Nor was it in a freeze between hosts of over a second, which was given up.

## Cause, from reading
`dies_on_return` acts only for a process that is native after its move. A deputy is put back into its call with the signal pending, and the call finds its data first.

## Test
`tests/cases/killed-leaving-takes-input`, expected to fail. It failed 8 of 8 runs.
