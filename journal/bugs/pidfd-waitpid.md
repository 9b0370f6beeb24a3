# `waitpid` found nothing although the child's pidfd was readable

The filter below has gone with [its cause](../cause-zombies-through-the-tracer.md).

## How it showed
An event loop polled a child's pidfd and then called `waitpid` with `WNOHANG`, which often returned 0.

## Cause
A traced zombie goes to its tracer first, but its pidfd is readable at once. Only `waitid` on the pidfd itself had the keeper collect the child beforehand.

## Fix
A process that calls `pidfd_open` or clones with `CLONE_PIDFD` gets a filter that stops its waits with `WNOHANG`. The keeper then collects the child that is named, or all.

## Test
`tests/programs/regressions/pidfd-waitpid.c`, and `tests/programs/processes/polled_children.c` for the other forms of wait.

## Cost
A stop (some 60 µs) at each `pidfd_open`, and at each such wait of that process and its descendants.

## Attacks
Python's asyncio and node reap their children as natively, at home, away and with moves. The filter is worn once, however many execs follow.
