# A fatal signal overtakes the handler of an earlier one

Found by a model trying to break the fix of [killed-leaving-takes-input](killed-leaving-takes-input.md). It breaks B13.

## How it shows
A process waits in `read`, and has a handler for SIGINT that blocks all signals, cleans up and exits with 7. While it is frozen for a move it is sent SIGINT, and 100 ms later SIGTERM.
It dies of SIGTERM, and the handler never runs. Without the move it exits with 7.

That fix brought this to a move from home that is given up, and to a return in `splice`: before it, both ended with 7. A return in `read` and a move between hosts had it already.
A handler that does not block SIGTERM was lost in the move from home before that fix too.

## Cause, from reading
`dies_at_home_after_move` and `check_for_fatal_signal` deal any pending fatal signal, whatever else is pending. Linux takes the lowest number first, and that handler's mask then keeps the other off.

## Fix
`dies_at_home_after_move` acts only if no other signal is pending that the process would notice. Otherwise the call is made again as it used to be, and may take input. `check_for_fatal_signal` is unchanged, so the form between hosts is left, in `tests/cases/unshown.txt`.

## Test
`tests/cases/fatal-signal-overtakes-handler`. It failed 8 of 8 runs, and none of 5 before that fix.
