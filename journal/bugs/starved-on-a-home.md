# A guest on a colleague's busy home got no CPU time for good

## How it showed
Her one process was on his workstation when he started a large job there, and one of his went to her idle home. Hers never moved.

## Cause
Her job needed one core where it was and wanted one at home, so it counted as too large to have a first right to its home. No process moved without a granted core.

## Fix
A guest that has had less than a tenth of a core for 20 s comes home without a grant, as it would have been there without roam. Home must have the memory, and run fewer than four processes beyond its cores.

## Test
`tests/cases/starved-on-a-home`, and `crates/sim/tests/overdue.rs`.

## Cost
Such a process can take a core from a guest of its home, which then moves in turn.

## Marked cases for what is left
`tests/cases/guest-starves-on-home` shows that the guest gets next to no CPU time before it may come home.
