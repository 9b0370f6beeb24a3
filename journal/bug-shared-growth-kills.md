# Workers that fill their home with shared memory are killed

**Open.**

## How it shows
Of three workers that each read 500 MB into shared anonymous memory on a home of 1 GB, the kernel kills one.

## Cause
Only private allocations, and reads into private memory, are [granted beforehand](bug-late-sampled-growth.md).

## What was tried
Nothing yet. It was found in an attack on [read-into-mapping](bug-read-into-mapping.md), and is older than that fix.

## Test
`tests/cases/shared-growth-kills`, which is expected to fail.
