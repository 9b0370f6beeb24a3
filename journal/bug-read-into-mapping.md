# A large read into a file's mapping was held for as long as a sibling computed

## How it showed
On a lone node of 1 GB, a process read 1,200 MB into a shared mapping of a file, while its sibling computed until that was over. Natively that takes 3 s. Under roam it did not end.

## Cause
The [granting of large reads](bug-late-sampled-growth.md) brought this in. It took every page that is not the process's own for new memory, and such a read has to fit in full. But a file's pages can be written back.

## Fix
A read whose buffer begins in a shared mapping is not asked about (`home/src/process/stops/allocations.rs`).

## Test
`tests/cases/read-into-mapping`.

## Cost
One look at the mappings for each read of 16 MB or more. A read into shared memory that has no disk behind it is again seen only by samples.
