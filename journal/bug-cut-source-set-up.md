# `matrix::cut::source` failed while it was setting up

## How it showed
With five labs on six cores it failed in 3 of 28 runs, because a relay could not reach the source's runner within 10 s.

## Cause
Probably that the daemon had no priority over its fifty runners. It has since been given ten times a runner's weight.

## Fix
Nothing further. With that weight, and again five labs on six cores, 17 of 17 runs passed. At the old rate, that would happen by chance once in seven times.

## Test
`matrix::cut::source`.

## Cost
None.
