# A clean shutdown loses the guests of a home whose daemon is down

Found by a model testing the operator's tools. Still open. It breaks P4, P16.

## How it showed
With home's daemon down and its job running, `roam drain --shutdown` on a host waited 20 s, nothing moved, and the guest ended with status 158.

## Cause
The keeper learns of `Pressure::Shutdown` only from the answer to a claim, which passes through home's daemon (`Evacuation::handle`). `rescue` then
also needs that daemon for a reservation and for home's spare memory. The job's own link is up all the time, and carries no such word.

## Test
`tests/cases/shutdown-without-home-daemon`, which is expected to fail. It passes with `CONTROL=1`.
