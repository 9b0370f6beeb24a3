# A wait for an io_uring never ended, if a part of its timeout was negative

## How it showed
A wait of 1 s less 800,000,000 ns hung after an ignored signal. Natively it ends after 0.2 s, and one whose time is already over ends at once. It came with the fix of [ring-timeout](ring-timeout.md), and was found in an attack on that.

## Cause
The keeper read both parts as unsigned. Most calls refuse a negative one, and so never wait with it. A ring adds them up as they are.

## Fix
So does the keeper, and a sum below zero counts as zero (`deadline_ns` in `home/src/trace/interrupted.rs`). Valid timeouts give the same deadline as before.

## Test
`tests/programs/regressions/ring-negative-timeout.c`.

## Cost
None.
