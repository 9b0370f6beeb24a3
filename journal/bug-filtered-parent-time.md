# A subreaper is not told of the time away of a zombie whose parent had a seccomp filter

**Open.**

## How it shows
`wait4` gives next to no CPU time for an adopted zombie that had computed away, if the subreaper reaps it at once.

## Cause
The keeper [sees a parent's waits by a filter](bug-adopted-zombie-time.md), which a parent with its own cannot be given. A zombie that has gone by that parent's end counts as reaped by it.

## Why it is not mended
No fix has been written. Following such a parent call by call would show its waits. But that is 70 µs for each call of every sandboxed process in a job with a subreaper, as most containers are, to move some time from one account to another.

## Test
`tests/cases/filtered-parent-time`, which is expected to fail.
