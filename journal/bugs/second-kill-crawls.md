# SIGTERM and then SIGKILL end held children one after another

Found by a model trying to break the fix for [the order of kills](later-signal-wins.md).

## How it showed
A parent sent both to each of 200 busy children. That took 12 s. Before that fix, or with SIGTERM alone, it took 1 s.

## Cause
The second `kill` waits until the child is exiting. A held child catches up first, and so they all do that in turn.

## Fix
A process catches up so that it can set a handler, which cannot save it from SIGKILL. So a SIGKILL that waits ends the catching up, and the child takes the first signal at once.
The 200 children now take 3 s, or 4 s beside two other labs. The build without the wait took 2 s on the same cores.

## Test
`tests/cases/second-kill-crawls`.
It keeps its mark: the waits still add up, and a busy machine may pass its 5 s.

## Cost
A held child that would have set a handler in time ends by the first signal, as a slow one does natively, and not by SIGKILL.

## What is left
Any second signal but SIGKILL still waits for the catching up. A victim in `vfork` costs the whole half second.
