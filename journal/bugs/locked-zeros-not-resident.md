# Locked pages of zeros are not resident after a move

Found by a model testing the core.

## How it showed
A process locks eight fresh pages by `mlock`, and is moved. `mincore` then finds none of them resident, where natively all are.

It failed 3 runs of 3. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: `advise` (`image/src/memory.rs`) locks the new mapping with `MLOCK_ONFAULT`, so a page that the move does not write is never faulted in.

## Fix
Once its pages have come, anonymous memory is locked again without that flag, unless the program had asked for it. The image now tells which.

## Cost
Such pages take memory on the host, as they do at home.

## Test
`tests/cases/locked-zeros-not-resident`.
