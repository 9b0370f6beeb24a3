# The first ignored signal cut a threaded process's call short

## How it showed
One SIGWINCH made a blocking write come up short, or a read from a socket with a timeout fail with EINTR, in a process with two threads that had never moved.

## Cause
The woken thread leaves its call without a stop if another takes the signal ([the story](../ignored-signals.md)). Transfers were watched only for 256 calls after a sign of ignored signals.

## Fix
A process gets a further filter as its second thread is born, or as it comes home with several, and its transfers then stop at their entry and exit. A filter sees no descriptors, and watching
every read and write would slow too many programs, so there are three (`abi/src/filter/transfers.rs`): large and vectored transfers; all writes, once the process has a terminal or a TCP socket;
and reads too, once it has a socket with a timeout. The first two [have since become one](killed-but-writes.md). The keeper looks at the descriptors once, and after that the filter shows the calls that make such ones.

[Long reads, and a process with a seccomp filter of its own](unwatched-calls.md), were mended later. The 256 calls stay for those in [the known issues](../known-issues-at-b1890f55.md).

## Test
`tests/programs/regressions/resized-window.c`, and `tests/programs/driven/first_ignored_signal.c` for pipes, small writes to TCP, an inherited timeout, and a thread that takes the signal without any stop.

## Cost
Speed at home. A watched call takes two stops in a threaded process, as a timed `epoll_wait` does (some 130 µs on a busy machine). Filters are inherited, so it takes one stop (some 60 µs) in that process's
children and their programs, threaded or not. Calls made away cost nothing more.

## Attacks
Threaded programs in Python, Java, node and OpenMP, with children, pipes and TCP, print the same as natively at home, away and with moves. Filters do not pile up: a process had four in all after 300 execs,
each with threads, a socket and a pidfd. 400 signals and 300 stops, timed around the birth of a second thread, were all taken. An untraced child could no longer write or exec: [untraced-child](untraced-child.md).

The worst cost: two threads on two cores that only write to `/dev/null` take 61 µs for each write, against 0.1 µs before. That is for 8 KiB, or for 100 bytes once the process has a TCP socket. So a threaded process at home
makes some 16,000 watched calls a second at most.
