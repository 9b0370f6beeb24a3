# A full home refused to keep later images

## How it showed
With `image_seconds = 2`, a loss cost all of a process's computing if four fifths of home's memory were in use.

## Cause
A copy at home needs home's runner, for which the keeper reserved no bytes. The ledger refused even that when it had no memory for guests, or was drained.

## Fix
A node's own job is granted a reservation of no bytes in any case.

An image that was skipped or not stored also used to wait a whole period for its next try. It now waits a twentieth of that, and twice as long after each further failure.

## Test
`tests/cases/no-later-images`, `crates/sched/tests/own_jobs.rs`, and the test of `Schedule` in `later_images.rs`.

## Cost
While images cannot be stored, a process is frozen for four more tries at first.
