# A signal for one thread went to the first

## How it showed
`kill` with a thread's ID, or another process's `rt_tgsigqueueinfo`, ran the handler on the first thread. A process's `sigqueue` to itself often did not.

## Cause
[Which thread a signal is for](main-thread-signal.md) was told from its details alone, and these calls give the same details as their siblings.

## Fix
The keeper sees both calls, and notes the signal's number for the process that gets it. Until its next exec, that signal from `kill` or a queue stays with the thread that took it. Any other `sigqueue` is passed on.

**Still open:** the keeper sees no call of a sender outside the job (`tests/cases/aimed-from-outside`), nor a `sigqueue` or a `kill` of SIGCHLD, SIGURG or SIGWINCH with a thread's ID. Linux does not tell why it chose a thread.
Passing nothing on would bring back hangs of ordinary Python programs, which are worse.

## Test
`tests/cases/aimed-signals`.

## Cost
A stop for each `pthread_sigqueue`.
