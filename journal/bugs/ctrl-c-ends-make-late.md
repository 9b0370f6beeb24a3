# Ctrl-C takes 11 s to end make

Found by a model trying to break [the fix for an interrupted make](interrupted-make-keeps-targets.md), before which it showed too. Still open; no fix has been tried.

## How it shows
`make -j40` runs `cp input $@ && ./simulate` on four cores. After Ctrl-C it ends in 11 s, and natively at once. A recipe of one command ends in 0.3 s.

## Cause
Not established. The time fits `PATIENCE` plus `LONGEST_DELAY` in `catching_up.rs`, so a shell that waits may be taken for one that is kept from the CPU.

## Test
`tests/cases/ctrl-c-ends-make-late`, which is expected to fail. It passes with `CONTROL=1`, which leaves roam out.
