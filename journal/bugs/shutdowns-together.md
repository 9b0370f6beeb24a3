# Hosts that were switched off together lost guests

Found by a model testing the operator's tools.

## How it showed
Six hosts sent 90 MB each over one link of 100 Mbit/s, and some stopped waiting.

## Cause
Each reckoned with the whole of home's link.

## Fix
That of [shutdown-from-disk](shutdown-from-disk.md).

## Test
`tests/cases/shutdowns-together`.

## Cost
See there.
