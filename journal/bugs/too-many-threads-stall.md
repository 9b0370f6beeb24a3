# A process with too many threads was stopped again and again

Found by a model testing the commands of users and administrators.

## How it showed
A process with 4,200 threads lost 11 to 16 s of 30, in moves that were all refused.

## Cause
The limit of 4,096 was met only as the parked threads were given their mailboxes, and placement soon tried again.

## Fix
The number of threads is one of the reasons to stay (`home/src/process/moving/mod.rs`), which are looked at before a host is sought or a thread is stopped. The process can leave once it has fewer.

## Test
`tests/cases/too-many-threads-stall`.

## Cost
None.
