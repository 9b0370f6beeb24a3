# `cp /proc/cpuinfo` failed under `--cpus`

## How it showed
`cp` said that the file had been replaced while it was being copied.

## Cause
An open of a list of CPUs gives a file in memory, so `fstat` disagreed with `stat`.

## Fix
Under `--cpus` the filter also stops the calls that ask for a descriptor's status. If the descriptor is of such a list, the kernel is asked for the status of the real file instead.

## Test
`tests/cases/copied-cpuinfo`.

## Cost
Under `--cpus`, a stop at each `fstat` that is made at home, as there already was at each open for reading.

## Attacks
A second reader ran `cp` and Python's `open` on the file with `--cpus 8 --on n1`, and found nothing.
