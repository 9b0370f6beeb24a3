# The first single step on a host gives no SIGTRAP

Found by a model testing the core.

## How it showed
A program that single-steps itself by the trap flag gets no SIGTRAP for its first step on a host.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: `on_fault` (`host/src/body/signals.rs`) sends the process home for any SIGTRAP, to meet it again there. `settle` winds a breakpoint back, but the trap of a step comes after its instruction and does not happen again.

## Fix
Only a breakpoint is met again at home. Any other trap is raised in the deputy like a fault, and the process comes home once its handler has been set up. It costs nothing.

## Test
`tests/cases/first-step-lost`.
