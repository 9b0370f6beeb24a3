# A process that is killed during its return still splices

Found by a model trying to break the fix of [killed-in-return-takes-input](killed-in-return-takes-input.md). It breaks B13. 06973583 has it too.

## How it shows
As there, but the guest waits in `splice` or `preadv2`. It takes an item that was sent 100 ms after `kill` had returned. Without the move it takes none.
One that calls `recvmmsg` on a host takes the item too, with no `roam move`: it was already on its way home.

## Cause, from reading
`dies_at_home_after_move` asks for an interrupted call that has a descriptor, and `waits::descriptor` knows neither `splice` nor `preadv2`.
It does know `recvmmsg`. Probably the process was recalled for that call, which had then not begun.

## Fix
Both calls count as waits for input, at no further cost. [`recvmmsg` is left](killed-in-recall-takes-input.md).

## Test
`tests/cases/killed-in-return-splices`, which shows only `splice`. It failed 8 of 8 runs without the fix.
