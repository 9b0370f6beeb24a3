# `roam events --lost` left losses out without a word

Found by a model testing the operator's tools.

## How it showed
Of 201 losses with commands of 50 kB, 167 were listed, and 83 after a reload.

## Cause
That of [long-losses-forgotten](long-losses-forgotten.md).

## Fix
The same.

## Test
`tests/cases/losses-left-out`.

## Cost
See there.

## What was rejected, and what is left
Beyond the second limit, of at least 8,192 losses, the oldest are still left out. `roam jobs` has the true count.
