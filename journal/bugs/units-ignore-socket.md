# With the setting `socket`, a shutdown or a suspend loses every guest

Found by a model reading the units, and shown by another that tested the operator's tools.

## How it shows
The units run `roam drain --shutdown` with no `$ROAM_SOCKET`. It finds no daemon and no runner, and succeeds with the guests still there. `roam doctor` says that no daemon runs.

## Cause
Commands knew only the default path and the variable.

## Fix
Without the variable, a command that finds no daemon at the default path takes the `socket` of the default file of settings, if that exists. The rest of the file may be wrong, as it is after a refused reload.
The first draft read the file first, and so hung with its disk (`hung-identity-spreads`).
The unit for a suspend runs if `/run/roam` exists, which any runner makes.

## Test
`tests/cases/units-ignore-socket`.
