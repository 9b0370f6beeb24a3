# A signal for one thread goes to the first, if its sender is outside the job

**Open.**

## How it shows
`kill` with a thread's ID, made outside the job, runs the handler on the first thread. Natively that thread runs it.

## Cause
A traced process's first thread is often in a stop, and Linux then gives a signal for the process to another thread. The keeper [passes such a signal on](bug-main-thread-signal.md) to the first.
A signal that was aimed at the other thread has the same details, and the keeper [tells the two apart](bug-aimed-signals.md) only by having seen the sender's call.

## Why it is not mended
Linux does not say why it chose a thread, and a sender outside the job is not traced. Passing nothing on would mend this, and bring back the hangs of ordinary Python programs, which are worse.

## Test
`tests/cases/aimed-from-outside`, which is expected to fail.
