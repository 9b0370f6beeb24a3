# Ctrl-C takes 11 s to end make

Found by a model trying to break [the fix for an interrupted make](interrupted-make-keeps-targets.md), before which it showed too. Still open; no fix has been tried.

## How it shows
`make -j40` runs `cp input $@ && ./simulate` on four cores. After Ctrl-C it ends in 11 s, and natively at once. A recipe of one command ends in 0.3 s.

## Cause
The workers test for a file as they compute, which passes for loading, so each uses its whole turn of up to 0.9 s of CPU time. And a log showed 16 of them catching up at once on one core, since
those that placement has let go do not wait in line. They ended at `LONGEST_DELAY`. The first guess, a shell that waits, was wrong.

## Test
`tests/cases/ctrl-c-ends-make-late`, which is expected to fail. It passes with `CONTROL=1`, which leaves roam out.
