# An ignored signal made `tcdrain` fail

## How it showed
In a threaded process at home that got SIGWINCH, 60 of 6,902 calls failed with EINTR.

## Cause
The call fails if any signal is pending at its end. [Another thread took the signal](../ignored-signals.md), and the keeper did not watch this call.

## Fix
It is watched, as `epoll_wait` is. The same request with a zero sends a break, and is left alone.

## Test
`tests/programs/regressions/drained-terminal.c`. The filter's test now expects this stop, and has `lseek` in place of `ioctl` among the calls that the kernel lets pass without running the filter.

## Cost
A stop for each `tcdrain`, and two in a threaded process. Every other `ioctl` at home runs a few instructions of the filter.

## Attacks
300 calls under ignored signals all succeeded, at home, away and shuffled, and one on `/dev/null` gave ENOTTY.

## Second reading of the test
A filter that looks at the request of an `ioctl` cannot have its verdict cached, so that one demand had to go, and its loss is the cost above. The verdict for every other `ioctl` is still checked, and so is the limit on the filter's steps.
