# Short tasks pass `--max-cores` on a manual node

Found by a model trying to break the fix for [that limit](manual-ignores-max-cores.md).

## How it showed
`xargs -P8` with tasks of 0.15 s used 2.1 cores under `--max-cores 1`. On a node that is not manual it used 1.1.

## Cause
A job that does not spread was only reviewed at each tick, and its newborns computed until then.

## Fix
Under a limit, such a job tells workers from helpers as any other does, and holds newborn workers until the limit has room. It now uses 1.1 cores.

## Cost
Its processes are sampled as often as those of a job that spreads.

## Test
`tests/cases/manual-short-tasks-pass-limit`.
