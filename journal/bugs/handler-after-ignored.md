# An ignored signal can reach a handler that is set just after it was sent

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
One thread sends another a SIGWINCH, which is ignored, and then sets a handler for it. That handler ran in 100 of 100 rounds, and natively in none.

## Cause
Linux drops such a signal as it is sent, but [queues it for a traced process](../ignored-signals.md). What it does is decided when a thread has stopped for it, some 100 µs later.

## Why it is not mended
The keeper [knows when a child ends](late-child-handler.md), but not when any other signal was sent. In an attempt a threaded process stopped at each `sigaction` that sets an action, and was made to repeat it while the signal was still ignored and on its way to any thread.
The case passed 5 times in 5. But each such call took 105 µs instead of 0.3. Children inherit the filter, and `posix_spawn` makes some sixty of those calls. By reading, the call could also be repeated without end under a flood. So it was left out.

## Test
`tests/cases/handler-after-ignored`, which is expected to fail.
