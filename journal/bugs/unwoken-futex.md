# A long futex wait gave EAGAIN for ETIMEDOUT

## How it showed
Another thread changed the word during the wait, and woke nobody.

## Cause
A wait of over a second was ended early on purpose and made again, so that it could follow home's clock. The second call found the word changed.

## Fix
Such a wait has no timeout in the host's kernel. The runner looks at home's clock once a second and at the deadline, and only then takes the thread out of the wait.

## Test
`tests/programs/regressions/unwoken-futex.c`, for each kind of timeout.

## Cost
The runner wakes once a second for a body with such a wait. It used to stop the thread that often for a wait on the wall clock.

## What is left
A wait is still made again after a move or another stop, as it natively is after `SIGCONT`. It then has to fail, since a wake-up may have come in between.

## Attacks
Twelve waits of 1 to 2.5 s, beside threads that made calls, allocated and took signals, ended on time away, with moves and under `--recover`. A long wait that Linux refuses [was carried out](refused-futex.md).
