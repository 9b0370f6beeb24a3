# An ignored signal cuts short the transfers that no filter shows

**Open.**

## How it shows
In a threaded process at home, one SIGWINCH makes a long read of `/dev/urandom` come up short. So does a write to a pipe, if the process has a seccomp filter of its own.

## Cause
The thread that is woken leaves its call without a stop if another takes the signal. The [filters that show such calls](bug-resized-window.md) leave out reads, unless a socket has a timeout, and are not put on a process that has its own.

## Why it is not mended
A filter cannot tell `/dev/urandom` from a file, so every long read of every threaded process would take two stops. And a process's own filter may kill it for the call that installs ours.

## Test
`tests/cases/unwatched-calls`, which is expected to fail. By reading, `tcdrain` and an `io_uring_enter` that submits and waits are exposed too.
