# A large read into a file's mapping was held for as long as a sibling computed

## How it showed
On a lone node of 1 GB, a process read 1,200 MB into a shared mapping of a file, while its sibling computed until that was over. Natively that takes 3 s. Under roam it did not end.

## Cause
The [granting of large reads](late-sampled-growth.md) brought this in. It took every page that is not the process's own for new memory, and such a read has to fit in full. But a file's pages can be written back.

## Fix
A read whose buffer begins in a shared mapping is not asked about (`home/src/process/stops/allocations.rs`).

## Test
`tests/cases/read-into-mapping`.

## Cost
One look at the mappings for each read of 16 MB or more. A read into shared memory that has no disk behind it is again seen only by samples.

## What is left
Only the buffer's first page was looked at, until [mixed-read-buffer](mixed-read-buffer.md) was mended.

## Attacks
A second reader ran these on nodes of 1 GB, and found nothing that the fix has made worse.

| attack | result |
|---|---|
| Three workers read 500 MB each into private memory of which only the first page is shared, so that the read is not asked about. Three hosts are idle | All ended well, in 4 runs of 4 |
| The same, with all of it shared and anonymous | One was killed, in 4 runs of 4. So it was in 4 of 4 before this fix, when such reads were still asked about |
| The case's read of 1,200 MB with a private first page, beside a sibling that computes | On a lone node it had not ended after 20 s, against 3 s natively. With idle hosts it took 4 s. One run each |
