# A reload succeeds with a port that another program has

Found by a model testing the operator's tools. It broke M4, T1.

## How it showed
With `metrics` set to a taken port, the unit's two reload commands succeeded and the node had no metrics any more. With `port` set to one they
succeeded too, and the daemon ignored the whole file, `root_jobs = false` included. Only the log told.

## Cause
`check` in `crates/daemon/src/preflight.rs` never tries `metrics`. It tries a new `port` only with `ROAM_HELD_PORT`, which the daemon's own second
check has and the unit's `ExecReload` lacks.

## Fix
Root's check looks at the running daemon's sockets, and tries each port that is not among them. That needs no word from the daemon, so it works with one of any version.

## Cost
A reload fails for as long as `metrics` is set to a port that is taken.

## Test
`tests/cases/reload-hides-refusal`.
