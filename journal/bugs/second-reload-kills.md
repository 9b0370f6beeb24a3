# Two SIGHUPs a few milliseconds apart killed the daemon

Found by a model testing the code's assumptions.

## How it showed
With 2 to 6 ms between the signals, the daemon died by the second.

## Cause
A reload is an `exec`, which takes the handler away until the next program has set its own.

## Fix
SIGHUP is blocked before the `exec`, and unblocked once there is a handler. The daemon used to clear its whole mask as it started, and now leaves that signal out. Ignoring it instead would have lost a reload that came just after the settings were read.

## Test
`tests/cases/second-reload-kills`. The fix costs nothing.
