# A child's exit signal can end its keeper

**Open.**

## How it shows
A threaded child that `clone` has given SIGTERM or SIGKILL as its exit signal ends its whole job.

## Cause
Linux sends that signal to the child's tracer, which is the keeper.

## What was tried
The keeper now [ignores the signals that it can do without](bug-exit-signal.md). Nothing was tried for the others.

## Test
`tests/cases/exit-signal-kills`, which is expected to fail.
