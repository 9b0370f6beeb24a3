# A replay began under the limits that the process had later

## How it showed
A program took a table of 256 MB, freed it, and then lowered `RLIMIT_AS`. After the loss of its host, the allocation failed in the replay.
The program took a smaller table, made the same calls, and printed another sum with status 0.

## Cause
The body for a replay was built with the limits that the deputy had at the time of the loss. Allocations are not requests, so nothing compared them.

## Fix
Home keeps the limits with each image, first or later, and builds the replay with those. Changes since then are in the log already, with one exception: a move
gives the new body whatever limits the deputy has, even if they were set from outside the job. A move that changes them now logs that too.

## Test
`tests/cases/replay-later-limit`, and `recovery::limits_are_replayed_` for a later image and for a move.

## Cost
None.

## Attacks
Only read: first images, later images and moves all carry their limits. Nothing was found.
