# A refused change of `socket` hides the daemon

Found by a model testing the operator's tools, at 93e5b235. It breaks M4.

## How it shows
The settings name a socket, and are changed to name another. The reload is refused, for a wrong line or because jobs run. The daemon goes on, but every command says that none answers.

## Cause
Commands try the default socket, and then the one that the file names now (`try_to_connect` in `cli/src/client.rs`). Nothing records the one that is in force.

## Fix
A daemon that has taken its socket from the default file leaves a link to it at `/run/roam/socket-in-force`. Commands try that after the default socket, and before the settings.

## Test
`tests/cases/refused-socket-hides-daemon`, which fails without the fix.
