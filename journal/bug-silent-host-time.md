# A process that is killed while its host is silent lacks its last CPU time

**Open.**

## How it shows
A child's host is cut off, and the child is killed 3 s later. Its parent's `wait4` lacks what it has used since the cut.

## Cause
Only the host knows that time. The keeper waits a second for its last account, and then takes its last report.

## Why it is not mended
No fix is possible while the parent has to see the end promptly, since the cut may last for ever. Adding the time since the last report would be a guess, and wrong for a process that slept. At most the 5 s of a lease are missing.

## Test
`tests/cases/silent-host-time`, which is expected to fail.
