# A private mapping of a memfd missed later writes

## How it showed
Away, the mapping kept the old contents after a `pwrite`.

## Cause
Linux accepts an inotify watch on a memfd, but tells it of no write through the descriptor that `memfd_create` gave.

## Fix
A memfd is polled, as a file is for which no watch can be had. Its times show a change only if the last one is over 2 s old, so until then a process that maps it privately is at home.

## Test
`tests/programs/regressions/written-memfd.c`.

## Cost
Those first seconds at home, and a `statx` before each reply to the job's guests while one maps a memfd privately.

## Attacks
Workers that mapped a new memfd privately were refused at first, and left home 2 s later.
