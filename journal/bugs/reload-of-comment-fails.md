# A reload failed for a new comment while an upgrade was awaited

Found by a model trying to break the fix of [reload-awaiting-upgrade](reload-awaiting-upgrade.md), which caused it.

## How it showed
`roam confirm-reload` waited 20 s, failed, and advised a restart.

## Cause
The daemon started anew only for new values, and the confirmation wanted a start after any change of the file.

## Fix
The daemon starts anew after any change of the file.

## Test
`tests/cases/reload-of-comment-fails`.
