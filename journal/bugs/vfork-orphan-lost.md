# An orphan of `vfork` is not recovered

**Mended** at [its cause](../cause-orphans-of-vfork.md). What follows is from before that.

## How it shows
In [the outside check](../outside-check.md#at-ce3c95d), seed 8062 with `--recover` crashed the host of a process that was in `posix_spawn`, and then killed that process. Its child, which had not reached its exec, was lost.

## Cause
Such a child runs in its parent's body, and has no log of its own. When the parent ends, the keeper gives that log up (`leave_body`).

## Why it is not mended
No fix has been tried, for lack of time. A replay would have to go on for the child alone, with the parent's threads stopped where they had been killed.

## Test
`tests/cases/vfork-orphan-lost`, which is expected to fail. It kills the parent first, and then crashes the host.
