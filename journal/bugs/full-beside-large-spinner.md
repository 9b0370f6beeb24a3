# A process that filled its home was held beside a large sibling

Found by a model trying to break [the fix for small siblings](full-beside-spinner.md).

## How it showed
`dd` with 830 MB never ended on a home of 1 GB, while a sibling of 100 MB computed until it had.

## Cause
It got no turns on a home that was short of memory, although it needed no more.

## Fix
A process that [needs no more memory](late-growers-fill-home.md) gets turns on a home that is short, if all the queue fits there.

That alone failed. `dd` was held in the middle of its read, which went on, but a held process was not sampled. So it seemed to need 83 MB more for ever. One that is in a large read is now sampled until that is over.

## Test
`tests/cases/full-beside-large-spinner`.

## Cost
It waits for 5 s first.
