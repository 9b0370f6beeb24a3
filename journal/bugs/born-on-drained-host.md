# New guests are born on a drained host

Found by a model testing the operator's tools. It breaks M1.

## How it showed
Three seconds after `roam drain`, a guest that had not left began to fork. Its children were born on the drained host. Under `--on` it is the same.

## Cause
A drain makes the ledger refuse reservations and grant no cores, but a fork that is born away needs neither.

## Fix
Home turns a fork on a drained host into a return, and the fork is made there. A parent for which home has no room still forks where it is: to wait for room could hang the job.

## Test
`tests/cases/born-on-drained-host`. `born-on-drained-host-of-small-home` shows the remainder, and is expected to fail.
