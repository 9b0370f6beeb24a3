# An ignored signal can reach a handler that is set just after it was sent

**Open.**

## How it shows
One thread sends another a SIGWINCH, which is ignored, and then sets a handler for it. That handler ran in 100 of 100 rounds, and natively in none.

## Cause
Linux drops such a signal as it is sent, but [queues it for a traced process](ignored-signals.md). What it does is decided when a thread has stopped for it, some 100 µs later.

## Why it is not mended
No fix has been written. The keeper [knows when a child ends](bug-late-child-handler.md), but not when any other signal was sent. It would have to stop each `sigaction`, park all threads and take their ignored signals first. A shell makes dozens of those for each command.

## Test
`tests/cases/handler-after-ignored`, which is expected to fail.
