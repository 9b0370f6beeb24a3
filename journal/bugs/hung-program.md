# Keepers and runners waited for the disk with roam's own program

Found by a model that read the fixes of [a hung disk at home](hung-disk-link.md) and [on a host](host-disk-stall.md).

## How it showed
With roam's program on a server that hung, a job that needed nothing of it stood still. On a host, the runner fell silent and its guest ended by SIGPWR.

## Cause
A page of the program that is not in memory is read in a page fault, on whichever thread needs it.

## Fix
While a node has keepers or runners, its daemon locks the program and its libraries in memory (`daemon/src/residence.rs`). They are the same files, so one lock serves all.
It maps them a second time for that, since a page of data that it has changed is no longer the file's. A FUSE or NFS client drops even locked pages when a file's times change,
so the daemon looks each second whether its resident size has changed, and then locks them again.

A copy in a memfd was rejected: each of a lab's thousand daemons would have its own.

## Test
`tests/cases/hung-program-at-home` and `hung-program-on-host`. The suite's measure of a daemon's size leaves out the second mapping, so its limits mean what they did.

## Cost
About 29 MB cannot be reclaimed on a node that has work, and `top` shows them once more in the daemon. The lock comes up to a second after the first job, and goes with the daemon:
keepers that outlive a restart are without it for a moment, and those of an earlier program for good.
