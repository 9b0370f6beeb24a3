# Repeated SIGTERMs let a held process fill its home

## How it showed
A process that handles SIGTERM, and goes on, was held on a home that another job had filled. A loop sent it 200 of them. It grew by 250 MB, and the kernel killed the other job.

## Cause
The fix for [second-ctrl-c](bug-second-ctrl-c.md) excepted requests to end from the rule that a repeated signal runs only its handler. Each let the process grow until the next sample.

## Fix
Only the first three of a signal in a row are excepted, and each [only for 2 MB](bug-slow-ctrl-c.md). The process is then held again without a word to placement, so its wait for room does not begin anew.
A handler that runs alone is also held after 2 MB now. Before, it ended the hold after 2 ms of CPU time.

## Test
`tests/cases/requests-fill-home`.

## Cost
On a full home, a handler that only sets a flag has no effect from the fourth such signal on, until there has been none for 10 s or the process is released.

## What is left
The keeper looks every 2 ms, in which a core can fill some 20 MB of huge pages. A process that blocks the signal, to take it with `sigwait` or a `signalfd`, is still released until the next sample.
