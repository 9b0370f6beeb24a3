# A held process died of a signal that came seconds after its birth

Found by a model trying to break [catching up](signal-kills-held.md).

## How it showed
Eight children compute for 0.25 s, sleep for a moment and set a handler. A signal 6 s later killed those that were held.

## Cause
Their turns had a quarter of a core between them, so they had not got that far. Catching up ends sooner.

## Fix
A short queue [sets itself up side by side](largest-growers-wait.md), which also has the cost.

## Test
`tests/cases/held-sleeper-dies`.

## What is left
A process in a long queue, under `--max-cores`, or whose growth is rationed can still be that far behind.
