# A write to a guest's memory is lost if its holder has many descriptors

Found by a model mending [orphan-writes-memory](orphan-writes-memory.md).

## How it showed
The parent of 100 workers has 900 descriptors, and then opens a worker's `/proc/PID/mem`. That worker is the first to leave. The parent's write succeeds, and the worker never sees it.

## Cause
No filter shows opens before a job has spread, so `check_unreached` searches descriptors then. It stops at each process's share of 65,536, since a wide pool has millions.

## Fix
A filter already showed the reads and duplications of descriptors beyond that share. It now shows their writes too, and each such call brings home the process whose memory it would reach.
Searching them all was rejected, since that would take a wide pool minutes.

## Test
`tests/cases/memory-holder-unsearched`.

## Cost, and what is left
One stop for each write to such a descriptor. A process with a seccomp filter of its own cannot be given that one.
