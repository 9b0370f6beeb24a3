# A process that fills its home is held for as long as a sibling computes

This is open.

## How it shows
On a home of 1 GB, `dd` takes a buffer of 900 MB, while its sibling computes until that `dd` has ended. Natively it takes a second. Under roam it does not end, even beside an idle host of the same size.
It was so before [large reads were granted](bug-late-sampled-growth.md).

## Cause
A process that has grown on a full home is held. It may use home's last memory only as a last resort, when nothing else in the job computes. The scheduler cannot tell that the sibling is only waiting.

## A failed attempt
A read that had waited 10 s was let through if siblings and guests had under 64 MB at home. That did not help: here the read is made at once, and the process is held after it.
The next thing to try is to make it a last resort on those terms, in `sched/src/job/stall.rs`. The risk is a kill where waiting would have done.

## Test
`tests/cases/full-beside-spinner`, which is expected to fail.
