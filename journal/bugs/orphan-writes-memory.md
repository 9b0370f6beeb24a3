# An orphan's write to an inherited /proc/PID/mem was lost

## How it showed
It was known from [the search for portals](../cause-portals-given-away.md#what-is-left), and a model that wrote tests for the known issues made it repeat.

## Cause
A departing process had only its 16 nearest descendants searched, by their present parents, and 64 descriptors of each.

## Fix
Each process keeps a list of its heirs, whoever their parents become. All their descriptors are searched as it leaves. If those are more than 65,536, it stays at home.

## Test
`tests/programs/regressions/orphan-writes-memory.c`.

## Cost
Up to half a second for the departure of a process with many descendants. The parent of a Python pool of over some 250 workers no longer leaves home.
