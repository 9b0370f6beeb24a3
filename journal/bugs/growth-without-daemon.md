# A guest that grew on a host without a daemon was sent home and killed

Found by a model testing routine operations.

## How it showed
A guest grew to 800 MB on a host of 2 GB whose daemon was stopped. It was moved to its home of 600 MB, where the kernel killed it.

## Cause
Only the daemon granted more memory. Without an answer the body stayed paused, which home takes to mean that the host is full.

## Fix
Without a daemon the runner raises its own limit, by 64 MB at a time and by at most half of what is free. It keeps the owner's reserve, and stays a tenth below each cgroup's limit.

Hiding the pause from home was rejected: the guest would stand still for as long as there is no daemon, even if it fits elsewhere.

## Test
`tests/cases/growth-without-daemon`.

## Cost
Runners know nothing of each other's unused grants, so together they can be promised more than there is. The cgroups' limits stay as the last daemon set them, so on a host with several jobs a guest is still sent away when it outgrows its job's part.

`tests/cases/outgrown-part-without-daemon` shows what is still open: beside three small jobs the same guest is killed at home.
