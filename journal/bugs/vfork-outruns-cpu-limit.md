# A vfork child on a host has no limit on CPU time

Found by a model testing the core.

## How it showed
On a host, a child of vfork is not held to its limit on CPU time before its exec. One that loops is never killed, and its
parent waits for ever.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: `CpuWatch` belongs to a `Process`, and looks only at its leader's limit and its record's time. A vfork child is one of its threads until the exec.

## State
Open. `tests/cases/vfork-outruns-cpu-limit` shows it, and is expected to fail.
