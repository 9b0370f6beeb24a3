# A reload succeeds with a port that another program has

Found by a model testing the operator's tools. Still open. It breaks M4, T1.

## How it showed
With `metrics` set to a taken port, the unit's two reload commands succeeded and the node had no metrics any more. With `port` set to one they
succeeded too, and the daemon ignored the whole file, `root_jobs = false` included. Only the log told.

## Cause
`check` in `crates/daemon/src/preflight.rs` never tries `metrics`. It tries a new `port` only with `ROAM_HELD_PORT`, which the daemon's own second
check has and the unit's `ExecReload` lacks.

## Test
`tests/cases/reload-hides-refusal`, which is expected to fail. It passes with `CONTROL=1`.
