# Short tasks pass `--max-cores` on a manual node

Found by a model trying to break the fix for [that limit](manual-ignores-max-cores.md). Open.

## How it showed
`xargs -P8` with tasks of 0.15 s used 2.1 cores under `--max-cores 1`. On a node that is not manual it used 1.1.

## Cause
A job that does not spread is only reviewed at each tick, and its newborns compute until then.

## Test
`tests/cases/manual-short-tasks-pass-limit`.
