# A program that overwrote its mapped input left it empty

## How it showed
It hung in the `open` that truncated the file.

## Cause
See [truncated-map](truncated-map.md).

## Fix
The same.

## Test
`tests/cases/rewritten-input`.

## Cost
None.

## Attacks
The programs that were tried on [truncated-map](truncated-map.md) found nothing here.
