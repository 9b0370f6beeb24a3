# `--on home` was refused inside a job that had it

Found by a model testing the operator's tools.

## How it showed
Status 125, with the advice to give the flag to the outer command.

## Cause
The job's options have the node's name, which was compared with the word `home`.

## Fix
The daemon answers with the name for home that the inner command has used.

## Test
`tests/cases/nested-on-home`.

## Cost
None.
