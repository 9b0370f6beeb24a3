# The doctor misses a firewall on ports 288 to 307

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
n1 drops what comes to UDP ports 288 to 307, as a firewall without state may. Its doctor exits 0. That of the healthy n0 fails with "open TCP port 326 here, or set `address`".

It breaks M16: it finds a firewall from either side, and says how to mend it.

## Cause
By reading: n1 cannot prove n0's address, so it does not call back. The doctor reads every failed call back as a closed TCP port at the caller, and never tries a proof from its own node.

## Fix
The doctor challenges three nodes itself. Its advice for a failed call back names these ports too.

## Test
`tests/cases/doctor-misses-answer-ports`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
