# A guest could not come back from a full disk

Found by a model testing the core.

## How it showed
A handler touched new pages while its process was on the host's disk. That disk then filled up. The process stood still, though memory was free again.

## Cause
A chunk comes back by way of its file, so its changed pages are first written there. A page that had been empty is a hole, for which the disk had no room. A chunk from before a fork is written whole to a new file.

## Fix
If the disk refuses that write, the runner holds the step's pages in its own memory while it replaces the mapping.

## Test
`tests/cases/stuck-on-full-disk`.

## Cost
The runner briefly takes one step's memory: up to 32 MB, or a third of what the host has free. A step that has grown beyond that still waits for the disk.
