# A reload that changes `state` ends a drain

Found by a model testing the operator's tools, at 1505b09d.

## How it shows
A drained node gets another `state` and a reload. It is listed as `up`, and takes guests. Nothing warns of that.
On a home, the same reload drops the ended jobs from `roam jobs`, and a job that runs through it has no timeline after the next restart.

It breaks M1.

## Cause
A drain is a file in the state's folder, and the next daemon knows only the new folder. `choose_successor` guards a change of `socket`, but not this one.

## Fix
A reload of a drained node marks the new folder too. Records stay in the old folder, from which an administrator can copy them. A restart knows nothing of the old folder, and is as one with an empty disk.

## Test
`tests/cases/moved-state-undrains`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
