# A reader of a slow server died of SIGKILL

## How it showed
A process at home that was in one read of 12 s from a healthy server ended with status 137 after SIGTERM.

## Cause
The [last resort for a hung server](hung-server-signal.md) was used after a fixed time, whether or not the server was answering.

## Fix
It is used only for a thread that has not run at all for 2 s. Each answer makes the thread run.

## Test
`tests/cases/slow-server-status`.

## Cost
Such a process ends when its call does, which is later than natively.
