# An ignored signal made a wait for an io_uring fail

## How it showed
In a threaded process, `io_uring_enter` failed with EINTR now and then when a SIGWINCH came.

## Cause
The signal woke that thread and [another took it](../ignored-signals.md), and the call was not among those whose end the keeper watches.

## Fix
It is watched if it only waits, as `epoll_wait` is.

## Test
`tests/programs/regressions/ring-wait.c`.

## Cost
A stop for each such wait, and two in a threaded process.

## What is left
A call that also submits [returns its count early](ring-submit-wait.md). The timeout [was mended later](ring-timeout.md).

## Attacks
This was only read, and nothing was found.
