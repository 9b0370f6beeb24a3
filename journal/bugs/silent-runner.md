# A starved runner that copies a large call is taken for dead

What follows is the earlier state: see [cause-large-calls-copied-whole](../cause-large-calls-copied-whole.md).

**Open.** It is what the fix of [flooded-link](flooded-link.md#what-remains) has left, and that file has the details.

## How it shows
A process on a healthy host ends by SIGPWR during a write of 250 MB, while its runner gets a few percent of a core.

## Cause
The runner copies the call's data in one go, on the thread that renews its lease.

## Why it is not mended
Copying a megabyte at a time passed the case, but bypassed the runner's limit on its backlog, so that 16 large writers were lost for lack of memory. It was dropped.

## Test
`tests/cases/silent-runner`, which is expected to fail.
