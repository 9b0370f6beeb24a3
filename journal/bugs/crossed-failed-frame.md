# The SIGSEGV for a frame without room was lost

## How it showed
Away, a handler found no room on its stack just as another signal came or a move began. The process ran on without its SIGSEGV, and with the first signal blocked.

## Cause
The runner asked home for the SIGSEGV once ([overflow-hangs](overflow-hangs.md)). A signal or a freeze withdraws any request. A call or a fault then happens again by itself, but a failed frame does not.

## Fix
The thread keeps the failure until its SIGSEGV has come, and asks again whenever it would otherwise run. An image carries the failure, and home forces the signal on a thread that returns with one.

## Test
`tests/programs/regressions/crossed-failed-frame.c`, which failed both away and shuffled before the fix.

## Cost
A new field in the image of a thread.
