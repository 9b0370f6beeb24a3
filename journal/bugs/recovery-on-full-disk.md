# A loss was final while home's disk was full

## How it showed
A process with a log of a few kB, all in memory, ended by SIGPWR.

## Cause
The end of a log was handed to the disk before it was read, and what the disk refused was dropped.

## Fix
A replay reads the end of the log from memory. Up to 16 MB of a job's logs that the disk has refused stay in memory too.

## Test
`tests/cases/recovery-on-full-disk`, and `tests/cases/log-on-full-disk` for a longer log.

## Cost
Up to 16 MB more in a keeper whose disk is full.

## Attacks
A second reader only read the fix, and found nothing.
