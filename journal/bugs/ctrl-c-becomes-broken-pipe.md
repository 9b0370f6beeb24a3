# A script goes on after Ctrl-C, since its worker died of SIGPIPE

Found by a model testing real programs, at 93e5b235. 1505b09d and b1890f55 have it too.

## How it shows
Bash scripts run `worker | cat`, and then a further line. Natively Ctrl-C ends them all. Under roam 11 of 12 go on to that line, which might move the output into its final place.
`PIPESTATUS` is `141 130`. Bash takes a command that has not died of SIGINT to have handled it. That breaks R2, P3 and B6.

## Cause
As in [interrupted-make-keeps-targets](interrupted-make-keeps-targets.md): the held worker catches up before it takes the signal, and may have effects meanwhile.
Its reader has died by then, so its first write raises SIGPIPE, which ends it first.

## Fix
A SIGPIPE is dropped if a fatal signal that the thread does not block has been put aside. That comes instead, before any further instruction.

## Test
`tests/cases/ctrl-c-becomes-broken-pipe`. It failed 3 of 3 runs before the fix, and passed 2 of 2 with `CONTROL=1`, which leaves roam out.
