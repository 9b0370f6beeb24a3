# A replay that could never work was begun again for minutes

## How it showed
A process had mapped a file that was then changed by a store through a shared mapping. Two minutes after the loss of its host it was still listed as recovering. It used to end by SIGPWR,
until replays [began again on other nodes](replay-pid-taken.md).

## Cause
A changed file was final only if home's watch had seen the change, and no watch sees such a store. Besides, only home's failures were counted. While home had no room, another node was tried without end, at pauses of up to a minute.

## Fix
A fetch that finds other bytes is final at home, or once three hosts have been tried, which may have had a copy. For any other trouble each node has seven tries, at most 8 s apart. After that it is not asked again.

## Test
`tests/cases/replay-of-stored-file`.

## Cost
None.
