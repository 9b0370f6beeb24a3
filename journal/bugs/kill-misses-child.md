# `roam kill` missed a child of `posix_spawn`

## How it showed
The launcher ended, and the child that it was starting ran on.

## Cause
A vfork child had no record until its exec, so the signal was not sent to it.

## Fix
A record lists its vfork children, and they are signalled with it. A signal that has crossed a birth is passed on at that birth, and not at the exec.

## Test
`tests/cases/kill-misses-child`.

## Cost
None.

## Attacks
`roam kill` reached a child of `posix_spawn` that was waiting to open a FIFO after its parent had been killed. It ended before its exec, once it unblocked its signals.
