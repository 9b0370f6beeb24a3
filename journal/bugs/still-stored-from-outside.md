# A private mapping misses stores from outside the job while their writer keeps its mapping

**Mended: see [cause-changes-without-events](../cause-changes-without-events.md).** What follows is from before that.

## How it shows
A process outside the job stores through a shared mapping of a file. A guest that maps it privately does not see that until the writer lets go.

## Cause
Such a store raises no event.

## What was tried
[stored-from-outside](stored-from-outside.md) notices the writer's close, and says why a lease on each mapped file would be worse than the bug.

## Test
`tests/cases/still-stored-from-outside`.
