# A Ctrl-C can be overtaken by a post to a named semaphore

What follows is the earlier state: see [cause-delayed-interrupts](../cause-delayed-interrupts.md).

**Open.** It is what the fix of [ctrl-c-behind-store](ctrl-c-behind-store.md#what-is-left) has left, and that file has the details.

## How it shows
A process that is away and uses named semaphores takes one that was posted after its SIGINT had been sent.

## Cause
Its SIGINT is delayed while it uses those, so that it is not [ended with a pool's lock](ctrl-c-hangs-pool.md).

## Why it is not mended
A post by the sender looks just like a lock that a sibling has given back. Without the delay, Ctrl-C hangs Python pools, which is worse.

## Test
`tests/cases/ctrl-c-behind-semaphore`, which is expected to fail.
