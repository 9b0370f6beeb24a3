# A reload accepts a `metrics` address that the machine lacks

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
`metrics = "10.63.0.99:7627"`, as after a typing mistake or a copy from another desktop, passes `roam daemon --check`. After the reload there are no metrics, so no alert of that node can fire. With another port the line is refused.

It breaks M4.

## Cause
`preflight::check` tries to bind the address only if the daemon does not hold its port number.

## Fix
If the daemon holds the port, the address is tried with any other, as that of `address` already was.

## Test
`tests/cases/reload-loses-metrics`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
