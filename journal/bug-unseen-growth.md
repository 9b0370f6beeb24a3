# Growth at home that only samples see can get a worker killed

**Open.**

## How it shows
Workers fill their home through one large `readv`, or by touching memory long after they reserved it, and the kernel kills one.

## Cause
Neither is granted beforehand, and a core can fill home's last memory between two samples.

## What was tried
[late-sampled-growth](bug-late-sampled-growth.md) has other kinds of growth granted first. Nothing was tried for these two.

## Test
`tests/cases/unseen-growth`, which is expected to fail.
