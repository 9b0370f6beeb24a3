# An ignored signal that is pending twice is dropped twice

Found by `make check-random`, in sequence 1799520990550743 of `random_calls`, at home. b1890f55 has it too.

## How it shows
SIGURG is blocked, and pending both for the thread and for the process. A `sigsuspend` lets it and SIGUSR2 through. Linux drops the thread's, and runs the handler of SIGUSR2, whose mask blocks SIGURG again. So the process's stays pending. Under roam it is gone.

## Cause, from reading
`note_ignored` takes a second pending signal for a flood, and begins to hide it. A hidden signal is then discarded as if it had come while it was ignored and not blocked.

## Why it is open
The keeper cannot tell the two apart: it does not see a single thread's mask until it has begun to hide. No fix was built.

## Test
`tests/programs/regressions/ignored-twin-dropped.c`, which is expected to fail.
