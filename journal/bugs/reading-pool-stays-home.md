# A pool whose tasks read files stays at home for 25 s

Found by a model trying to break the fix for [joblib's end](joblib-exit-hangs.md).

## How it showed
Python's `Pool(8)`, with `spawn`, parsed a JSON file in each task. From 10 s to 20 s three hosts were idle. Before that fix, or with `fork`, all were busy.

## Cause
`pools::end_starts` waits for every worker's start to end, which takes 150 ms of computing without a read into new memory. These workers never go that long without one, so only `LONGEST_START` frees them.

## Fix
A worker also counts as ready once it has computed for 300 ms without touching more of its libraries (`Start::has_loaded`). The hosts now use 99%.

A fixed CPU time for each worker was rejected: large libraries take seconds to load, and every pool would pay that.

## Test
`tests/cases/reading-pool-stays-home`.

## Cost
A pool spreads early if all its workers import only plain Python for that long at once.

## What is left
By reading, workers that keep both reading and touching more of a mapped file still look as if they were loading, for up to 25 s.

## Marked cases for what is left
`tests/cases/mapping-pool-stays-home` shows such a pool at home after 15 s.
