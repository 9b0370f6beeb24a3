# A manual node ignored `--max-cores`

Found by a model testing placement.

## How it showed
Three processes under `--max-cores 1` used three cores, on a node with `manual = true`.

## Cause
The limit was kept only in jobs that spread, since only those have a queue from which a held process is let go.

## Fix
It is kept in every job. One that does not spread lets its processes go on where they are, those first that have waited longest (`core_limit.rs`). The others get turns.

## Test
`tests/cases/manual-ignores-max-cores`.

## Cost
None beyond the limit.

## What is left
A process counts only once it has computed for 30 ms. `roam set` is still refused on such a node.
