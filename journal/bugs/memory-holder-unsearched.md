# A write to a guest's memory is lost if its holder has many descriptors

Found by a model mending [orphan-writes-memory](orphan-writes-memory.md).

## How it showed
The parent of 100 workers has 900 descriptors, and then opens a worker's `/proc/PID/mem`. That worker is the first to leave. The parent's write succeeds, and the worker never sees it.

## Cause
No filter shows opens before a job has spread, so `check_unreached` searches descriptors then. It stops at each process's share of 65,536, since a wide pool has millions.

## Fix
A filter already showed the reads and duplications of descriptors beyond that share. It now shows their writes too, and each such call brings home the process whose memory it would reach.
Searching them all was rejected, since that would take a wide pool minutes.

Two more forms were mended later:
- A process that can be given no filter, as one with its own, is followed. Its calls get the same look at their entries.
- The others got their filters only at the first move's commit, so a write during that move was lost. They now get them before its pages are copied.

## Test
`tests/cases/memory-holder-unsearched`.

## Cost
One stop for each write to such a descriptor. A job whose first move fails late has the filters all the same.
A process in strict mode, or with syscall user dispatch, is now followed too once its job has spread.
