# A held process with threads outran a fatal signal

## How it showed
The outside check saw a process exit normally after SIGTERM, having read input that was written after `kill` had returned. In the case, 8 of 12 workers did.

## Cause
The fix of [signal-kills-held](signal-kills-held.md) caused it. The signal is put aside while the process catches up, and only the thread that took it was watched.

## Fix
Its other threads stay parked until the signal has been sent again, new ones too. A process whose other threads are running does not catch up.

## Test
`tests/cases/held-outruns-kill`.

## Cost
A process that waits for another of its threads before it sets a handler gets the signal there.

## Attacks
The change was read, without a finding. No other program was run against it.
