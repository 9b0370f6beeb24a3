# SIGTERM and then SIGKILL end held children one after another

Found by a model trying to break the fix for [the order of kills](later-signal-wins.md).

## How it showed
A parent sent both to each of 200 busy children. That took 12 s. Before that fix, or with SIGTERM alone, it took 1 s.

## Cause
The second `kill` waits until the child is exiting. A held child catches up first, and so they all do that in turn.

## An attempt that was reverted
A SIGKILL that waited ended the catching up, and the 200 children took 3 s. But they then [died of a SIGTERM that they would have ignored](held-ignorer-terminated.md).

## Test
`tests/cases/second-kill-crawls`, which is marked.
