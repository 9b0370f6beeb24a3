# New guests are born on a drained host

Found by a model testing the operator's tools. It breaks M1.

## How it showed
Three seconds after `roam drain`, a guest that had not left began to fork. Its children were born on the drained host. Under `--on` it is the same.

## Cause
A drain makes the ledger refuse reservations and grant no cores, but a fork that is born away needs neither.

## An attempt that was undone
Home turned a fork on a drained host into a return, if it had room for the parent. A model trying to break that found that under `--on` the children then filled home, and were killed. That is worse than the bug.

## Test
`tests/cases/born-on-drained-host`, which is expected to fail.
