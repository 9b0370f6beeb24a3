# A process waited for good to come home for a call

## How it showed
A process that had to come home for a write of 300 MB stood still for as long as a sibling filled home, though an idle node had room for that sibling.

## Cause
Nobody made room. A process left home only for a core, or when it had been held.

## Fix
The largest of the job's processes at home are sent away until the one that waits will fit. If guests are in the way, they are asked to leave (`sched/src/job/room.rs`).

## Test
`tests/cases/waits-for-home`.

## Cost
A move for each sibling that makes way.

## What is left
If no third node has room for the sibling, the two do not change places, and the first waits until the sibling ends.

## Attacks
A second reader only read this fix, and found nothing.
