# An ignored signal made `tcdrain` fail

## How it showed
In a threaded process at home that got SIGWINCH, 60 of 6,902 calls failed with EINTR.

## Cause
The call fails if any signal is pending at its end. [Another thread took the signal](ignored-signals.md), and the keeper did not watch this call.

## Fix
It is watched, as `epoll_wait` is. The same request with a zero sends a break, and is left alone.

## Test
`tests/cases/drained-terminal`. The filter's test now expects this stop, and has `lseek` in place of `ioctl` among the calls that the kernel lets pass without running the filter.

## Cost
A stop for each `tcdrain`, and two in a threaded process. Every other `ioctl` at home runs a few instructions of the filter.
