# On a home that is short of memory, two slow hosts delay a third's very large calls

**Open.** It is what the fix of [two-slow-neighbours](two-slow-neighbours.md#fix) has left, and that file has the details.

## How it shows
A write of 40 MB from a fast host waits for those from two hosts with slow links, and so do its caller's handlers.

## Cause
Each such call is whole in the keeper's memory, and home has no room for three.

## Why it is not mended
A keeper that is killed takes its job with it, so the wait is the lesser evil. Sending a call's data in pieces straight into its deputy would cure it, and has not been tried.

## Test
`tests/cases/slow-neighbours-no-room`, which is expected to fail.
