# A keeper without descriptors dropped calls

## How it showed
A process that mapped 1,500 files in turn hung for ever, and nothing was logged.

## Cause
The keeper [held every file](deleted-scratch.md). It then took its failure to read `/proc` for the death of the process, which excuses any error. With that mended, the runner ran out too: it kept 1,024 copies open, whatever its limit.

## Fix
Files go with their last mapping. Only ESRCH and ENOENT mean death. A process that maps a file while the job's take half of the keeper's descriptors stays at home, and a runner keeps copies in a quarter of its own.

## Test
`tests/cases/keeper-descriptors`.

## Cost
Under a low limit on descriptors, hosts fetch files again sooner.

## Attacks
See [deleted-scratch](deleted-scratch.md).
