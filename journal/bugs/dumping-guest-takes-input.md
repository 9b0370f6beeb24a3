# A guest that comes home to dump core still takes input

Found by a model trying to break the fix of [killed-in-return-takes-input](killed-in-return-takes-input.md). It breaks B13. 06973583 has it too.

## How it shows
A guest whose limit allows a core file waits in `read` on a pipe, and is sent SIGQUIT. An item is written 100 ms after `kill` has returned. The guest takes it and then dumps core.
Nobody has asked for a move, so the signal need not meet one by chance. A process at home takes nothing, and neither does a guest whose limit is 0.

## Cause, from reading
`take_signal_home` brings the process home for the dump. `pending_signals` does not count a signal that leaves a core as fatal, so `dies_at_home_after_move` lets the call be made again first.

## Test
`tests/cases/dumping-guest-takes-input`, expected to fail. It failed 8 of 8 runs.
