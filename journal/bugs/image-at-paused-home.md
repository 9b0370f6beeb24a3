# A pause of home destroyed the image that home kept

## How it showed
A host crashed while its home was paused for 10 s. The process ended by SIGPWR, although no holder of its image had been lost.

## Cause
The copy belongs to home's own runner. Like any runner under `--recover`, that had the kernel kill it once its lease was overdue.

## Fix
Home's own runner has no such timer, and does not give up on a silent home: it is paused together with its keeper, and ends when that closes the link. Its bodies keep their own [stop timers](body-beside-replay.md) and the lease.

## Test
`tests/cases/image-at-paused-home`.

## Cost
None.

## Attacks
A [replay on home itself](replay-at-paused-home.md) outlasts a pause of 9 s too.
