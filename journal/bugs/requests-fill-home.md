# Repeated SIGTERMs let a held process fill its home

## How it showed
A process that handles SIGTERM, and goes on, was held on a home that another job had filled. A loop sent it 200 of them. It grew by 250 MB, and the kernel killed the other job.

## Cause
The fix for [second-ctrl-c](second-ctrl-c.md) excepted requests to end from the rule that a repeated signal runs only its handler. Each let the process grow until the next sample.

## Fix
Only the first three of a signal in a row are excepted, and each [only for 2 MB](slow-ctrl-c.md). The process is then held again without a word to placement, so its wait for room does not begin anew.
A handler that runs alone is also held after 2 MB now. Before, it ended the hold after 2 ms of CPU time.

## Test
`tests/cases/requests-fill-home`. At half the sizes, it also passed its one run with cgroup v2, in an emulated machine.

## Cost
On a full home, a handler that only sets a flag has no effect from the fourth such signal on, until there has been none for 10 s or the process is released.

## What is left
The keeper looks every 2 ms, in which a core can fill some 20 MB of huge pages.

A handler that leaves by a jump could still fill home. That is [mended for `siglongjmp`](jumps-fill-home.md), and [open for other jumps](leaps-fill-home.md).

## Attacks
By its author, with 200 SIGTERMs each. A process that fills huge pages at full speed took 28 MB, where it had had a process killed before. Ones that take the signal with `sigwait` or a `signalfd` took nothing.
The jump was found so.
