# A guest that is killed on its way home for `recvmmsg` still takes input

Found by a model trying to break the fix of [killed-in-return-takes-input](killed-in-return-takes-input.md), and left by that of [killed-in-return-splices](killed-in-return-splices.md). It breaks B13.

## How it shows
A guest calls `recvmmsg` without `MSG_WAITFORONE`, and is brought home for that. It is sent SIGTERM meanwhile, and takes a message that was sent 100 ms after `kill` had returned.
It takes none if it starts at home, or with that flag, which lets it wait on its host.

## Cause, a guess from reading
The call has not begun, so `dies_at_home_after_move` finds no interrupted one.

## Test
`tests/cases/killed-in-recall-takes-input`, expected to fail. It failed 8 of 8 runs.
