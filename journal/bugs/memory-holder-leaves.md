# A write to a guest's memory is lost if the writer left first

Found by a model trying to break the fix.

## How it showed
A parent opens its worker's `/proc/PID/mem` before the job has spread. The parent leaves home, and then the worker. The parent's `pwrite` returns 4, and the worker never gets the word.

It failed 3 runs of 3, as on b1890f55. It is right if the worker stays.

## Cause
By reading: `check_unreached` looks only for holders of the leaver's memory, and only at the job's first departure. After that each process looks at its own descriptors when it gets the filter for opens, which needs `is_native`. The first to leave never does.

## Fix
The search before a job's first departure keeps at home every process whose memory another has open, and not only the one that leaves.

## Test
`tests/cases/memory-holder-leaves`.

## Cost, and what is left
None.
