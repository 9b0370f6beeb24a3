# Private memory that was mapped over a file left it mapped at home

## How it showed
A lock on the file was never released, and a System V segment stayed attached.

## Cause
An anonymous `mmap` with `MAP_FIXED` ran in the body unseen, whatever it replaced.

## Fix
It goes to the runner. If it covers a file or shared memory, the deputy unmaps that first. If it covers roam's own pages, the process goes home. So does an `mremap` onto a file.

## Test
`tests/programs/regressions/covered-mapping.c`.

## Cost
Each such call passes the runner, and takes a round trip if it covers a file, as the loading of most libraries does once.

## Attacks
Loops of `dlopen` and `dlclose` gave native results. A file that is mapped over another had a hole: see [replaced-mapping](replaced-mapping.md).
