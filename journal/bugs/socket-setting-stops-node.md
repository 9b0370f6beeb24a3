# A wrong `socket` passes the check

Found by a model testing the operator's tools, at 93e5b235. It breaks M4 and Q5.

## How it shows
With `socket = "/run/other/"`, `roam daemon --check` finds the settings good. The daemon gives way, and its successor exits with "Not a directory". If the setting names an existing file, the daemon replaces that.

## Cause
`preflight::check` refuses only an existing folder. `Listeners::bind` renames its draft onto the path, whatever is there.

## Fix
`server::check_place` refuses a path that ends in a slash, and one where the socket or its draft would replace anything but a socket. Both the check and the daemon's start call it.

## Test
`tests/cases/socket-setting-stops-node`, which fails without the fix, also with `FILE=1`.
