# A writer misses a confined reader during a shutdown

Found by a model that was trying to break [the stand-in at named pipes](evacuated-in-fifo-open.md).

## How it showed
A confined guest waits to open a named pipe. While its host's shutdown moves it, a writer's open with `O_NONBLOCK` fails. It is right without `--confine`.

## Cause
`pipe_wait` gives a confined job no stand-in, since the keeper's open would not be confined.

## Fix
The deputy's own open now [stands through the move](../standing-calls.md), so no stand-in is needed.

`tests/cases/confined-pipe-reader-missed` shows it. A return for another thread's call still has the bug: `tests/cases/recalled-at-queue`.
