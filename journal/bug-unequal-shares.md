# A researcher with several jobs keeps more than an equal share

**Open.**

## How it shows
One user has filled six nodes of one core with three jobs, and another starts a job at the same home. The second gets two cores and a third of the CPU time, and that lasts. With two jobs it happens only now and then: it was first seen in one run of 18.

## Cause
By reading: a job whose share is used up by its part of home still claims a right to one core on a host (`Claims::spread_share`). Each of the three jobs has a share of one core, so they keep three hosts and home,
and the newcomer's right to any of those is not clearly the better.

## Why it is not mended
Home's cores go to whichever of its jobs must run there, and are not divided by shares. To change that, or the least claim, needs the simulated nights to be run again. Nobody is starved, and no core is idle.

## Test
`tests/cases/unequal-shares`, which is expected to fail.
