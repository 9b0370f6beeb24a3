# Workers that filled their home with one `readv` each were killed

## How it showed
Three workers reserve 500 MB each on a home of 1 GB, and later fill it from a file with one `readv`. The kernel killed one.

## Cause
No hold interrupts the read of a file, and only `read` and `pread64` were [granted beforehand](late-sampled-growth.md). A filter cannot see the length of a `readv`, and some C libraries make every read with it.

## Fix
A process that allocates 16 MB or more at once gets a further filter, which stops each `readv`, `preadv` and `preadv2` (`home/src/process/stops/filters.rs`). Those are then granted as a `read` is.
A guest that comes home for one says what it will fill (`empty_buffer` in the runner).

## Test
`tests/cases/vectored-read-kills`.

## Cost
A stop for each vectored read at home, in such a process and its descendants. With musl that is each refill of a `FILE`.

## What is left
A buffer that was put together from smaller allocations, or allocated on a host, does not bring the filter. Nor can a process with a filter of its own be given it.

## Tried against the fix
A second engineer made vectored reads after an allocation of 64 MB: with bad vectors, counts and descriptors, without waiting, and under timers with and without `SA_RESTART`. The results were the native ones at home, away and under `--shuffle 0`.

## On cgroup v2
In an emulated machine, the case passed its one run, at half the sizes.
