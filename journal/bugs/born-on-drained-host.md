# New guests are born on a drained host

Found by a model testing the operator's tools. Still open. It breaks M1.

## How it showed
Three seconds after `roam drain`, a guest that had not left began to fork. Its children were born on the drained host. Under `--on` it is the same.

## Cause
Not traced in full. A drain makes the ledger refuse reservations and grant no cores, but a fork that is born away seems to need neither.

## Test
`tests/cases/born-on-drained-host`, which is expected to fail. It passes with `CONTROL=1`.
