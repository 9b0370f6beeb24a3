# A process that is killed in a short move to a host still takes input

Found by a model trying to break the fix of [killed-leaving-takes-input](killed-leaving-takes-input.md). It breaks B13, and did so before that fix too.

## How it shows
As there, but the host has run the program before. The freeze then lasts 0.7 s, and the move succeeds. The worker takes an item that was sent 100 ms after `kill` had returned.
So does one that moves between hosts, has a second thread, or waits in `splice` or `preadv2`. Nothing is taken without the move, nor in a move that is given up, also with a second thread.

## Cause, from reading
`check_freeze` looks for a fatal signal only after `SHORT_FREEZE`, and `dies_at_home_after_move` only in a process that is at home. After a shorter freeze the call is made again for the new body, and finds its data first.
The older case makes only a first move to its host, which takes over a second and is given up. That is why it showed neither threads nor a move between hosts.

## Test
`tests/cases/killed-in-short-move-takes-input`, expected to fail. It failed 8 of 8 runs. It ends at the first of its three forms that shows.
