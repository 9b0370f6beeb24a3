# A process that grew during its move got a sibling killed

## How it showed
A process grew from 160 MB to 1 GB while it was being copied to a host of 1 GB. The kernel there killed another guest.

## Cause
Only the size at the start of the move had been granted, and no pause holds back pages that arrive.

## Fix
Before each later round, the runner asks its daemon for what the process has grown by. If that is not granted in half a second, the move fails and the process stays where it is (`grant_arrival` in `host/src/growth.rs`).

## Test
`tests/cases/growth-in-move`.

## Cost
A process that has grown is frozen for one more exchange with the daemon in each round, or for half a second if it is refused.

## Attacks
A second reader only read this fix, and found nothing.
