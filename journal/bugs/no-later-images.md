# A full home refused to keep later images

## How it showed
With `image_seconds = 2`, a loss cost all of a process's computing if four fifths of home's memory were in use.

## Cause
A copy at home needs home's runner, for which the keeper reserved no bytes. The ledger refused even that when it had no memory for guests, or was drained.

## Fix
A node's own job is granted a reservation of no bytes in any case.

An image that was skipped or not stored also used to wait a whole period for its next try. It now waits a twentieth of that, and twice as long after each further failure.

The case still failed in one run of three after that. It compares two recoveries from a host that boots again at once. Home saw such a loss immediately if a reply of its own was on its way, which the new kernel
answered with a reset, and otherwise after 7 s. Under `--recover` home now sends something to a host that has been silent for a second, so it always gets that reset.

## Test
`tests/cases/no-later-images`, `crates/sched/tests/own_jobs.rs`, and the test of `Schedule` in `later_images.rs`.

## Cost
While images cannot be stored, a process is frozen for four more tries at first. After a cut of a few seconds under `--recover`, a renewal may have to wait for the retransmission of that probe.

## Attacks
Sixteen processes on eight hosts were cut off from home, with the cap on retransmissions lifted as on Linux before 6.15. The probe made no difference that could be measured: cuts of 3.2 s lost none with it or without,
and cuts of 3.5 s lost one with it and three without. Cuts of 4 s lost nearly all even before it. With the cap, by reading, the probe is sent again within a second of a cut's end, as a renewal is.
