# Workers that read as they compute were taken to be starting for ever

## How it showed
After one short script with numpy, twelve workers ran at home one at a time beside idle hosts.

## Cause
The short script showed a heavy start without an end. The workers kept reading into new memory, so theirs never ended, and a heavy start is made at home.

## Fix
[Trials](after-one-giant.md) disregard starts. Processes that have got through theirs go first.

## Test
`tests/cases/endless-start`.

## Cost
When home cannot make starts as fast as hosts fall idle, for 20 s, some are made away, where they are slower.
