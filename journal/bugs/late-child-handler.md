# A threaded parent never got its SIGCHLD

## How it showed
A parent set its handler after the fork, found with `WNOHANG` that the child was still there, and waited for the signal for ever.

## Cause
The keeper [cancels a SIGCHLD that was ignored when it was sent](main-thread-signal.md). It looked at that just before it reaped the child, and the parent made both calls in between.

## Fix
It looks just after. A handler that is set later than that was set when the child could already be reaped.

## Test
`tests/programs/regressions/late-child-handler.c`, which homes in on that instant.

## Cost
None.
