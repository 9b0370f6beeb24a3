# The timeout of a wait for an io_uring started again at each ignored signal

## How it showed
A wait of 0.3 s took 10.5 s, which is for as long as a SIGWINCH came every 50 ms. The ends of children do the same.

## Cause
The keeper [has a woken call made again](../ignored-signals.md) with the time that is left, but did not know where this one keeps its timeout: behind a pointer in a structure.

## Fix
The call is made again with a copy of that structure, which points to the time that is left (`shorten_ring_wait` in `home/src/trace/interrupted.rs`). The time to wait for a whole batch is cut to that too.

## Test
`tests/programs/regressions/ring-timeout.c`.

## Cost
The keeper reads two more pieces of memory at each such wait, which already had a stop.

## What is left
By reading, a timeout in a registered region (`IORING_ENTER_EXT_ARG_REG`) still starts again, since the call gives only an offset. A call that also submits [returns early](ring-submit-wait.md).

## Attacks
A timeout with a negative part [made the wait hang](ring-negative-timeout.md). That is mended.
