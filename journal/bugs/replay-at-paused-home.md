# A pause of home ended a replay on home itself

## How it showed
The outside check saw a second loss, "the link to n0 broke", after home had been paused for 8 s. That used up one of the process's three.

## Cause
Home's own runner had the kernel kill it once its lease was overdue.

## Fix
[The fix for home's copy of an image](image-at-paused-home.md) had already removed that timer.

## Test
`tests/cases/replay-at-paused-home` counts two losses before that fix, and one after it.

## Cost
None.
