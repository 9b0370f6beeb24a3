# `env -i` gets an inner `roam run` past the site's settings

Found by a model mending a related bug.

## Cause
The outer job noted what it has turned off in `$ROAM_JOB_WAIVED`, since a command inside may have no daemon to ask. Without that variable the inner command ran unconfined. It was left by [this fix](nested-site-defaults.md).

## Fix
The variable is gone. The daemon puts the names of those settings on the keeper's command line, and the inner command reads them there. Under `hidepid` the daemon reads them for it.

Asking the daemon each time was rejected: an inner command would have to wait for one that is away, or else go on unprotected.

## Cost
Other users can see that a job has turned off a setting.

## Test
`tests/cases/nested-without-environment`.
