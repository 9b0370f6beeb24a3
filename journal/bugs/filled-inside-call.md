# `fallocate`, `mlock` and `MADV_POPULATE_WRITE` filled home

Found by a model that read [what the brake leaves](../cause-unbraked-growth.md#what-is-left).

## How it showed
Three workers each allocated 500 MB of a memfd on a home of 1 GB, beside an idle host. The kernel killed the whole job.

## Cause
Linux fills that memory inside one call, which no hold interrupts and no brake sees. And a file's pages count as no process's, so they looked like another program's, for which nobody waits.

## Fix
At home the filter shows these calls from 16 MB on. They then have to fit in full, as a large read does (`is_held_before_filling`). A guest's `mlock` comes home, and waits for room there. So does its `fallocate` of shared memory, if the guest is [small](allocation-brings-death.md).
A file that a process has allocated counts as its memory while that descriptor is open (`home/src/record/memory_files.rs`). A call that is bound to fail does not wait,
and a guest that could never fit home makes its `fallocate` or its read from where it is. So does one that turns out too large only on its way home for an `fallocate`.
The link's thread leaves a large `fallocate` to the process's task. It does not do so for a large read into shared memory, which is judged only after a move, a hold or the like.

## Test
`tests/cases/filled-inside-call`, `populated-inside-call`, `guests-allocate` and `large-guest-allocates`.

## Cost
A stop for each such call, and a move home for a small guest that allocates 16 MB or more in a memfd or in `/dev/shm`.

## What is left
The `fallocate` of a guest that has threads, or 16 MB or more, does not wait (`tests/cases/larger-guests-allocate`).

Small reads and writes to a tmpfs fill memory a little at a time, and a stop at each would slow every program (`tests/cases/written-fills-home`). `mlockall` and other tmpfs mounts are not followed either.

`tests/cases/shared-reads-fill-home` was not attempted beyond a design. Its three guests have to take turns for whole mappings, though each read is small and fits. To grant each read would leave
all three two thirds filled and waiting. To grant a mapping at its first read would hold back programs that never fill theirs, and a job with `--on` has no rule that ends such a wait.
