# Parents that take much memory on their way to a lost child overfill their home

**Open.**

## How it shows
Eight parents are held on a full home when the host of their children crashes. Each has over 100 MB yet to take before it next calls `waitpid`. The kernel kills some.

## Cause
A parent whose child is lost runs for 3 s, whatever else should hold it, and only [8 MB are kept](bug-woken-parents-fill-home.md) for each.

## Why it is not mended
Two promises conflict: the parent is to see the loss within 10 s, and nobody is to be killed for memory. Both could be kept only by putting processes at home on the disk. Holding such a parent again would trade the kill for a late notice.

## Test
`tests/cases/hungry-parents`, which is expected to fail.
