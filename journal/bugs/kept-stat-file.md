# A reader that kept `/proc/PID/stat` open, and a zombie's other files, lacked the time away

## How it showed
A monitor at home that opened the file once, and made more than 32 calls between reads, saw the deputy's CPU time. So did any reader of a zombie's `schedstat`, `status`, `io` or files under `task`.

## Cause
A reader was [followed](proc-cpu-time.md) only for those calls, and [only `stat`](zombie-cpu-time.md) was amended for a zombie.

## Fix
When the following ends, and when the job first spreads, the keeper looks for such files among the process's descriptors. Reads of those are shown by the filter that [signalfds](signalfd-cpu-time.md) use.
A dead child's account has its first thread's share too, and all its files with counters are amended from that.

## Test
`tests/programs/regressions/kept-stat-file.c`.

## Cost
One more stop and a look at each descriptor, 32 calls after a read of such a file. For a process that keeps one open, the same as for a signalfd.

## What is left
Nothing. The share of a first thread that did not itself end the process [was mended later](killed-zombie-time.md).

## Attacks
A monitor that kept hundreds of such files open [used up its room for filters](many-stat-files.md). Wide pools had [too many descriptors to look at](wide-pool-exit.md). A reader with a filter of its own [was still missed](filtered-reader.md).
