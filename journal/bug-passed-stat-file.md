# A reader that got `/proc/PID/stat` over a socket is not shown the time away

**Open.**

## How it shows
One process at home opens the `stat` of another that is away, and passes the descriptor to a third. That reads nearly no CPU time.

## Cause
The keeper amends only the reads that a filter shows it, and a process at home [gets that filter](bug-kept-stat-file.md) when it has opened or inherited such a file. The receipt of a descriptor is not seen.

## Why it is not mended
Every `recvmsg` at home would have to stop, since a filter cannot see whether it has room for descriptors.

## Test
`tests/cases/passed-stat-file`, which is expected to fail.
