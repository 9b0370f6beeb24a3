# Some opens of a guest's memory still lead to its deputy

Found by a model trying to break the fix.

## How it showed
A parent at home reads a word through its worker's `/proc/PID/mem`, while that is away. The read succeeds with other bytes if the file was opened for reading through a link. It also does if a parent with a seccomp filter of its own had opened it before a sibling and then the worker left; there a write is lost too.

Both forms failed 3 runs of 3, as on b1890f55. They are right without the moves, and so is an open by the plain name.

## Cause
By reading: `watch_open` looks at an open's result only for a suspect path, or if it may write. `reached_by_descriptors` runs only when a process is given the filter for opens, which one with a filter of its own seems not to be.

## Fix
At each open the keeper looks up where the path leads, in the kernel's cache alone. The open gets its second stop if that has a suspect name, or cannot be told.
The form with a filter was mended with [memory-holder-leaves](memory-holder-leaves.md).

## Test
`tests/cases/memory-reached-unseen`.

## Cost
An open and close at home, in a job that has spread, took 25 and 34 µs against 17, in single runs on a busy machine.
