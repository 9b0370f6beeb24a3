# A worker that opens a log dies before its handler

Found by a model trying to break [the fix for an interrupted make](interrupted-make-keeps-targets.md), which names it as its cost. Still open.

## How it shows
Twelve held Python workers open a log and then set a handler for SIGTERM. Their parent handles SIGTERM too, and their group gets it 0.8 s after their start.
None runs its handler. `logging.basicConfig(filename=...)` is enough. That breaks H10.

## Cause
Once a forebear has handled the signal, it comes before the first new file, and so before the handler is set.

## Why the fix stays
Nothing tells this worker from one of make's until it has made its file. This one dies having done nothing, and its parent sees that. The other left a wrong result in silence.

## Test
`tests/cases/logging-worker-dies-unready`, which is expected to fail. It failed 3 of 3 runs, passed 3 of 3 before that fix, and passes without roam or if the parent handles nothing.
