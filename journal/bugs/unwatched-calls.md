# An ignored signal cut short the transfers that no filter showed

## How it showed
In a threaded process at home, one SIGWINCH made a long read of `/dev/urandom` come up short. So did a write to a pipe, if the process had a seccomp filter of its own.

## Cause
The thread that is woken leaves its call without a stop if another takes the signal. The [filters that show such calls](resized-window.md) left out reads, unless a socket had a timeout, and are not put on a process that has its own.

## Fix
A filter cannot tell `/dev/urandom` from a file, and to stop every long read would slow all threaded programs that read files. So a threaded process's opens stop instead, and the keeper looks at each new descriptor.
Once the process has had such a device open, it wears a further filter, which shows its reads of more than a page. The same look finds a terminal that is opened without being set up.

A process's own filter may kill it for the call that installs ours. So while such a process has several threads, all of their calls are traced, and not just 256 after a sign of ignored signals.

## Test
`tests/programs/regressions/unwatched-calls.c`.

## Cost
Speed at home, at some 60 µs for each stop. An open takes two stops in a threaded process, and one in its descendants. So do long and vectored reads of any file, once a threaded process has had `/dev/urandom` or `/dev/zero` open, as Java does.
Every call of a threaded process with a filter of its own takes two stops. Calls made away cost nothing more.

## What is left
A descriptor that has come over a socket is not looked at until the next move or exec. [An `io_uring_enter` that submits and waits](ring-submit-wait.md) is exposed too, and [`tcdrain`](drained-terminal.md) was.

## Attacks
The change was read by a second engineer, without a finding. Java, node and Python with threads ran at home as before. No new program with a filter of its own was tried.
