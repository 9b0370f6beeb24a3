# A read through an io_uring lacks the CPU time used away

What follows is the earlier state: see [cause-time-that-home-lacks](../cause-time-that-home-lacks.md) and [cause-rings-read-unseen](../cause-rings-read-unseen.md).

**Mended for plain reads.**

## How it shows
A ring read 0.00 s from the `stat` of a child that had computed away for a second.

## Cause
The keeper [amends such a file](proc-cpu-time.md) as the reading call ends. A ring's read is made by a thread of the kernel's, and its result appears in shared memory.

## Why it is not mended
No stop lies between the kernel's answer and the program's look at it, so a tracer cannot amend it. Nor would bringing the other process home help, since home's kernel has never counted that time.

## Test
`tests/cases/ring-read-time`, which is expected to fail.
