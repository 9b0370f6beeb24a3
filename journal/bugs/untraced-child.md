# An untraced child could not write, sleep or exec

## How it showed
A threaded program made a child with `CLONE_UNTRACED`, as crash reporters do. Its large writes, its sleeps and its exec failed with ENOSYS.

## Cause
It inherits the filters, and a call that they show fails if there is no tracer. [Those of threaded processes](resized-window.md) had added many such calls.

## Fix
The keeper clears the flag, so the child is part of the job like any other. A filter cannot read the flags of `clone3`, which was [mended later](untraced-clone3.md). A confined job is still ended for asking.

## Test
`tests/programs/regressions/untraced-child.c`.

## Cost
A stop at such a `clone`.
