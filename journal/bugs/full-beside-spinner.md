# A process that filled its home was held for as long as a sibling computed

## How it showed
On a home of 1 GB, `dd` takes a buffer of 900 MB, while its sibling computes until that `dd` has ended. Natively it takes a second. Under roam it did not end, even beside an idle host of the same size.

## Cause
A process that has grown on a full home is held. It could use home's last memory only as a last resort, when nothing else in the job computed. The scheduler cannot tell that the sibling is only waiting.

## A failed attempt
A read that had waited 10 s was let through if siblings and guests had under 64 MB at home. That did not help: here the read is made at once, and the process is held after it.

## Fix
What a sibling does is no guide, but what it has is: siblings with no memory to give up are not worth waiting for. So a process gets the last resort after 10 s if all the others together have
64 MB or less, wherever they are, and no host of the job has room for it (`waiting_in_vain` in `sched/src/job/room.rs`). It still waits for guests and other jobs as a single worker does.

## Test
`tests/cases/full-beside-spinner`.

## Cost
Such a process that does not fit its home is now killed, as it would be without roam, where it used to wait for a host to come free.

## What is left
A process beside a busy sibling of over 64 MB is still held for as long as that computes, if both would just fit in home's last memory and no host takes either.

## On cgroup v2
In an emulated machine, the case passed its one run, with a longer limit.
