# Short runs under `timeout` were held until their time was up

## How it showed
Beside eight long simulations, three runs of 0.1 s under `timeout 20` were killed without having run.

## Cause
They were held like their long siblings. Only the job's youngest process was let in on the guess that its parent waited for it.

## Fix
Held processes get turns: see [stalled-pool](stalled-pool.md). They share a quarter of home's cores, so a limit that is tight natively can still run out.

## Test
`tests/cases/timeout-while-held`.

## Cost
As there.

## Attacks
Three runs of 30 MB under `timeout 15`, amid a moving sweep of eighty such processes, ended well. Many more of them, or larger ones, would get their memory too slowly.
