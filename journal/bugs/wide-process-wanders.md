# A process with many threads changed hosts every 20 s

Found by a model testing placement.

## How it showed
Two processes with four busy threads each moved round four nodes of one core, and gained nothing.

## Cause
Each counted as lacking a core, so after 20 s it was tried on an idle node.

## Fix
A process that shares its cores only with its own threads is tried elsewhere only if some node has more to offer (`has_widest_place` in `overdue.rs`).

## Test
`tests/cases/wide-process-wanders`. It needs cores of its own: beside a compiler it once counted a third move in its first 4 s.

## Cost
None is known.
