# Processes were held for ever while a script looked at their progress

## How it showed
Of eight Markov chains, two got the cores. A script waited for samples from all, and the other six never began.

## Cause
Held processes were started without a core only after 45 s in which no worker had ended, and each run of the script counted as one.

## Fix
Held processes get turns, whatever else the job does: see [stalled-pool](stalled-pool.md).

## Test
`tests/cases/chains-never-start`.

## Cost
As there.

## Attacks
A second reader read the fix and found nothing, but tried no other programs.
