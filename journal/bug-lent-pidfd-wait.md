# `waitpid` can find nothing after a pidfd from another process was readable

**Open.**

## How it shows
A parent polls a pidfd of its child that it has not opened itself, and `waitpid` with `WNOHANG` then returns 0. A moment later it succeeds.

## Cause
A traced zombie goes to its tracer first. The waits of a process [are watched](bug-pidfd-waitpid.md) only once it has made a pidfd.

## Why it is not mended
No fix has been written. A descriptor can come without any call of the process. Watching every wait with `WNOHANG` would be exact, and [would cost a pool of 1,000 workers half a minute](ignored-signals.md#the-other-leaks).

## Test
`tests/cases/lent-pidfd-wait`, which is expected to fail.
