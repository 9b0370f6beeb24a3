# Home served a file from its overwritten twin

## How it showed
Once one of two equal files had been overwritten, processes that mapped the other could not move.

## Cause
Home kept one file for each hash.

## Fix
Each mapped file is [a source of its own](deleted-scratch.md), and one that has not changed is preferred.

## Test
`tests/cases/twin-files`.

## Cost
None.

## Attacks
The programs that were tried on [truncated-map](truncated-map.md) found nothing here.
