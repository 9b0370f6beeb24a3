# `env -i` gets an inner `roam run` past the site's settings

Found by a model mending a related bug. Still open.

## Cause
The outer job notes what it has turned off in `$ROAM_JOB_WAIVED`, since a command inside may have no daemon to ask. Without that variable the inner command runs unconfined. It is left by [this fix](nested-site-defaults.md).

## Test
`tests/cases/nested-without-environment`, which is expected to fail.
