# A held worker outlives the parent that it asks to die with

Found by a model testing real programs, at 06973583. 1505b09d has it too. Still open; no fix has been tried.

## How it shows
Forked workers begin with `prctl(PR_SET_PDEATHSIG, SIGKILL)`, so that none is left if their launcher is killed. The launcher is killed 3 s after the last fork. Natively all die with it.
Under roam the held ones are left as orphans, so the job does not end. That breaks B6 and B13.

## Cause
As in [killpg-misses-held-worker](killpg-misses-held-worker.md), a worker that is held at its birth has not made its first call yet. When it does, it has a new parent, whose death it then waits for.

## Test
`tests/cases/held-worker-outlives-parent`, which is expected to fail. It failed 8 of 8 runs, with 33 or 34 of 40 workers left, and 2 of 2 at 1505b09d. It passed 2 of 2 with `CONTROL=1`, which leaves roam out.
