# Blocked writes filled home's memory

## How it showed
Eight workers each wrote 100 MB to a pipe that was read later. The keeper was killed for lack of memory.

## Cause
As in [big-reads](big-reads.md).

## Fix
The same.

## Test
`tests/cases/big-results`.

## Cost
The same.

## Attacks
See [big-reads](big-reads.md#attacks).
