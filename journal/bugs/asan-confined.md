# The leak check of `-fsanitize=address` ended a confined process

## How it showed
A faultless program ended by SIGSYS at its exit.

## Cause
The check asks for a child with `CLONE_UNTRACED`, for which [a confined process is ended](typed-after-prompt.md).

## Fix
If the child is to share the caller's memory, and is neither a thread nor made by `vfork`, the filter now raises SIGSYS instead. The keeper drops the signal, and has the thread repeat the call without the flag.
The kernel still never carries out such a call. A listener of the job's own could overrule a stop for the tracer, but cannot overrule this.

## Test
`tests/cases/asan-confined`. `tests/cases/confined-untraced` checks that the child is traced, also when a listener lets the call through.

## Cost
If the thread had blocked or ignored SIGSYS, the kernel unblocks it and gives it the default action. The leak check restores its mask at once. The protocol's digest changes.

## Attacks
A threaded program with and without a leak, and with all signals blocked, had the right status at home, away, under `--shuffle` and under `--recover`.
By reading: the repeated call passes the filter again, so `CLONE_NEWCGROUP` is still refused. Only a kill overrules a trap, and a deputy's flags never include `CLONE_UNTRACED`.
