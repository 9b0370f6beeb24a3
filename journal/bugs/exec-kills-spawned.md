# An exec killed a child that another thread was spawning

## How it showed
A model testing the core found that 30 of 30 such children died of SIGKILL under `--on`, with no event.

## Cause
A vfork child lives in its parent's body until it execs, and the parent's exec ends that body.

## Fix
The host refuses an exec while the body has a vfork child, or a birth is on its way. The process comes home with the child, and Linux keeps the old memory for it. Splitting the child off with the body was weighed, and would have been a second kind of birth for a rare event.

## Test
`tests/cases/exec-kills-spawned`, which fails at b1890f55.

## Cost
Such an exec first brings the process's memory home. A guest that is larger than home [is killed for that](needless-return-kills.md), as for any call that needs home (`tests/cases/needed-home-too-small`). The fix stays, since the old bug silently killed the child at any size.
