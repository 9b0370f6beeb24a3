# Each mapped file waited for a feeder that was out of reach

## How it showed
A model reviewing the code found that eight mappings took 24 s.

## Cause
That of [unreachable-feeder](unreachable-feeder.md): a feeder was doubted for one file only.

## Fix
The same.

## Test
`tests/cases/unreachable-relay`, which fails at b1890f55.

## Cost
The eight now take 3 s.
