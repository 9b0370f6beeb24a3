# A replay differs at a call of `fcntl`

Found by an hour of the crossing test.

## How it showed
In 5 of 6,803 runs a process ended by SIGPWR after its host's crash: "its replay did not do what it had done before, in a call of fcntl".
The seeds were 1799498153839, 1799498158023, 1799498158107, 1799498158622 and 1799498158754.

## Cause
The call table gave `F_GETFL` a third argument, so whatever that register held was part of the request that a replay has to match.
All five seeds have a handler that makes this call. In a handler the register points at the signal's frame, whose place depends on where the signal has landed.

## Fix
The commands of `fcntl` and the terminal's `ioctl`s that take no argument have none in the table. The padding of a lock for `F_SETLK` and of a sent `msghdr` no longer counts either.

## Test
`tests/cases/replay-stale-output`, which failed with the same words.
