# Parents of four were never held for `--max-cores`

## How it showed
A model reviewing the code saw four such processes use 3.8 cores under `--max-cores 1`.

## Cause
`CoreLimit::enforce` spared every process with four living children, taking it for a launcher.

## Fix
They are held last, and none is spared. Sparing only recent launchers was suggested, but a computing script that also runs a command now and then would still have passed the limit.

## Test
`tests/cases/parents-pass-max-cores`, which fails at b1890f55.

## Cost
A job with more busy launchers than its limit has some of them held.
