# A fork was not recovered after a twin of its snapshot had gone

## How it showed
The outside check saw a recovery fail with "home no longer has it", although the log still held the family's snapshot.

## Cause
Snapshots are named by their hash, and `BlobRegistry` kept one weak pointer for each name. A later snapshot of the same bytes replaced it, and once that was dropped neither was found.

## Fix
The registry keeps every live blob of a name, and gives out the latest.

## Test
`tests/cases/twin-snapshots`, and `a_blob_is_found_after_its_twin_has_gone`.

## Cost
None.
