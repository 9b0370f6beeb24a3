# Shared pages are never resident on a host

Found by a model testing the core.

## How it showed
On a host, mincore says that no page of shared memory is resident, even one that the process has just written. And MAP_POPULATE
there allocates no page of a shared mapping.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both. By hand, `MAP_POPULATE` left a memfd without blocks in 3 runs of 3.

## Cause
By reading: `mincore` runs in the body, whose stand-in maps an empty file. `map_by` (`host/src/body/calls/mappings.rs`) drops `MAP_POPULATE` from the deputy's call.

## State
Open. `tests/cases/shared-pages-not-resident` shows it, and is expected to fail.

## What was tried
To give `MAP_POPULATE` to the deputy allocated the page, in 3 runs of 3. It was not kept, since the deputy would then fill home's memory with no brake. For `mincore`, a return home was considered,
but `tests/programs/ipc/segments.c` calls it on shared memory and must stay away. The deputy would have to answer it, which needs a shape for its vector in the call table.
