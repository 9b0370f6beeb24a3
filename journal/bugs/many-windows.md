# A keeper's marks in a mapped file had no limit

## How it showed
For a guest that mapped one part of a file after another, the keeper had a mapping and a page for each part that there had ever been. Linux allows it some 65,000 mappings.

## Cause
[The marks](partly-regrown-map.md) for a part stay for as long as any part of the file is mapped.

## Fix
A file gets them for 64 parts. Further parts share one set, which is spread over the whole file.

## Test
`tests/cases/many-windows`.

## Cost
For those parts a truncation is placed as roughly as for a large mapping.
