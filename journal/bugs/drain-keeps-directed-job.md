# A drain does not move a job with `--on`

Found by a model testing the operator's tools, at 93e5b235. It breaks M1.

## How it shows
A guest of a job with `--on n1` was still there 45 s after `roam drain`, beside two idle nodes. The manual relies on a drain to hurry an upgrade, and to save the guests before a revocation. Guests that sleep or are stopped do leave if their job has no `--on`.

## Cause
`eviction` (`sched/src/job/queue.rs`) heeds no pressure in the mode `Directed`. Only a shutdown overrides that.

## Fix
None yet. Sending such guests home [has filled it before](born-on-drained-host.md). The documents also disagree: M1 has no exception, but U8 says that `--on` keeps a process there, and `docs/placement.md` that it turns eviction off.

## Test
`tests/cases/drain-keeps-directed-job`, which is expected to fail. It passes with `CONTROL=1`.
