# A host with fewer cores than a process's threads was never used

## How it showed
Processes with two threads were held while a host with one core stayed idle.

## Cause
A process asked for as many cores as it had threads, up to those of a typical host.

## Fix
[Trials](after-one-giant.md) need one idle core.

## Test
`tests/cases/narrow-host-idle`, and `crates/sim/tests/overdue.rs`.

## Cost
Such a process runs more slowly than its siblings, until a wider place is free.
