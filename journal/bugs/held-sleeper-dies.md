# A held process died of a signal that came seconds after its birth

Found by a model trying to break [catching up](signal-kills-held.md).

## How it showed
Eight children compute for 0.25 s, sleep for a moment and set a handler. A signal 6 s later killed those that were held.

## Cause
Their turns had a quarter of a core between them, so they had not got that far. Catching up ends sooner.

## Fix
Held processes get [their native share of home's cores](../cause-rationed-turns.md). At first only a queue of up to 16 for each core did, for a second each.

## Test
`tests/cases/held-sleeper-dies` and `tests/cases/held-in-long-queue-dies`.

## What is left
A process in its first second, under `--max-cores`, or whose growth is rationed can still be that far behind: `tests/cases/held-under-limit-dies`.
