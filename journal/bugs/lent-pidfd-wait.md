# `waitpid` can find nothing after a pidfd from another process was readable

**Mended** at [its cause](../cause-zombies-through-the-tracer.md). What follows is from before that.

## How it shows
A parent polls a pidfd of its child that it has not opened itself, and `waitpid` with `WNOHANG` then returns 0. A moment later it succeeds.

## Cause
A traced zombie goes to its tracer first. The waits of a process [are watched](pidfd-waitpid.md) only once it has made a pidfd.

## Why it is not mended
A descriptor can come without any call of the process. So in an attempt the job's filter stopped every `wait4` with `WNOHANG`, and the keeper collected the child first. The case passed 5 times in 5.
But each such wait took 73 µs instead of 0.4. Every shell makes them, and it [would cost a pool of 1,000 workers half a minute](../ignored-signals.md#the-other-leaks). So it was left out.

## Test
`tests/cases/lent-pidfd-wait`, which is expected to fail.
