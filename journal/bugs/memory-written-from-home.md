# A write through /proc/PID/mem went to the deputy

## How it showed
A model following up leads had a parent at home open its away worker's `mem` for writing. The write returned its count, and the worker kept the old value.

## Cause
The filter of a job that has spread showed only opens for reading, and the keeper looked at the result only if the name was that of a file with counters.
Reading the code showed a second form: a descriptor that was opened before the job first spread was never seen at all.

## Fix
The filter shows every open of a file. The keeper looks at the result of each that may write, whatever its path, and of each for reading whose name is `mem` or the like.
A process's descriptors are searched when it gets that filter, and those of the whole job before its first departure (`process/stops/reaching.rs`).

## Test
`tests/cases/memory-written-from-home` and `memory-opened-early`.

## Cost
Once its job has spread, a process at home stops twice at each open for writing: 109 µs for an open and a close on a busy machine, where b1890f55 took 6.5 µs (one run each). The searches look at 65,536 descriptors in a job, and at least the first 32 of each process. An open only for reading, through a link with another name, is still not noticed at home.
