# A vfork child on a host has no limit on CPU time

Found by a model testing the core.

## How it showed
On a host, a child of vfork is not held to its limit on CPU time before its exec. One that loops is never killed, and its
parent waits for ever.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: `CpuWatch` belongs to a `Process`, and looks only at its leader's limit and its record's time. A vfork child is one of its threads until the exec.

## Fix
At each look at a guest's limits, the keeper also reads those of its vfork children. For one that has a limit, it asks the host for its CPU time.

## Test
`tests/cases/vfork-outruns-cpu-limit`.

## Cost, and what is left
The first look can come 2 s after the child has set its limit.
