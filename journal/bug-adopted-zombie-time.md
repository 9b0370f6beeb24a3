# A subreaper is not told of the time that an adopted zombie had spent away

**Open.**

## How it shows
A process computes away and ends, and its parent ends without reaping it. The subreaper's `wait4` gives nearly no CPU time for it.

## Cause
A dead process's account goes to its parent of that moment, and ends with that parent. Only [living orphans](bug-orphan-cpu-time.md) are given to their new one.

## Why it is not mended
The kernel hands the zombie over before the keeper hears of the parent's end, so the subreaper can have reaped it by then. The keeper sees few waits, and so could not tell which of the two had. Passing the account on would be right only most of the time.

## Test
`tests/cases/adopted-zombie-time`, which is expected to fail.
