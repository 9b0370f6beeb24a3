# A monitor used up its room for seccomp filters

## How it showed
After it had kept some 115 files under `/proc` open, each of its reads took 4 µs more, the keeper could give it no further filter, and one of its own failed with ENOMEM.

## Cause
It got [another filter](kept-stat-file.md) for each descriptor beyond the range of the last, and Linux limits their total length.

## Fix
A range that has to grow now reaches to twice, or down to half, the new descriptor's number.

## Test
`tests/programs/regressions/many-stat-files.c`.

## Cost
In such a process, reads of more descriptors take a stop.
