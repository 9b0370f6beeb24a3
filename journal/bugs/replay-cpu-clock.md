# A recovered process read less CPU time than before

## How it showed
A process that was lost just after a later image had been taken saw its CPU clock fall.

## Cause
A replay starts its clock from home's account of the lost body. That was the last report, which can be older than the image.

## Fix
An image's usage goes into [that account](exec-cpu-clock.md) as soon as it arrives.

## Test
`tests/cases/replay-cpu-clock`.

## Cost
None.

## Attacks
A second reader only read it and ran its test.
