# A read into a mostly shared buffer was held for memory that it did not need

## How it showed
A read of 1.2 GB into one private page and a file's shared mappings had not ended after 20 s, on a lone node of 1 GB beside a busy sibling.

## Cause
[read-into-mapping](read-into-mapping.md) went by the buffer's first page alone.

## Fix
Each mapping in the buffer is judged by itself (`new_bytes` in `home/src/process/stops/allocations.rs`). The untouched pages of a private one count, and none of a shared one whose file has a disk.

## Test
`tests/cases/mixed-read-buffer`.

## Cost
One look-up for each mapping in the buffer of a read of 16 MB or more.

## On cgroup v2
In an emulated machine, the case passed its one run, with a longer limit.
