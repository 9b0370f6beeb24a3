# `/proc/PID/stat` left out the time away for a reader at home

## How it showed
A parent that had never left, or a process that had come home and made many calls, read the deputy's CPU time. So psutil's figures fell.

## Cause
The keeper saw the opens and reads of a process at home only while it [followed](../self-views.md) that process, which took time away and a budget.

## Fix
When the first process of a job leaves, all those at home get a filter that stops each open for reading, since a filter cannot see a path. After an open of `stat`, `status`, `schedstat` or `io`
under `/proc`, the process is followed for 32 calls, and for 32 more after each read of such a file. Deputies' opens do not stop, and a job that stays at home has no such filter.

## Test
`tests/cases/proc-cpu-time`.

## Cost
At home, in a job that has spread, opening a file to read it and closing it takes 104 to 121 µs instead of 5 (lab, two runs of 20,000 on a busy virtual machine). Every process at home is interrupted once.

## What is left
A reader at home that has a seccomp filter of its own is followed only within its budget. One that keeps the file open was [mended later](kept-stat-file.md).

## Attacks
A second reader found that the interruption cut some waits short: see [first-departure](first-departure.md). Opens were also tried in processes with seccomp filters of their own, an undumpable one, one that waits at a FIFO
and one with two threads and a signal every 2 ms. None failed at home, with `--shuffle`, `--confine` or `--max-cores 1`. With `--on`, the program twice overran a limit of 40 s on a busy machine, once under `--recover`.
On a quieter one it ended rightly in 33 s, against 28 s before these fixes.
