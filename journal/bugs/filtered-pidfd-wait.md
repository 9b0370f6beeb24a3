# `waitpid` found nothing after a pidfd was readable, in a parent with a seccomp filter of its own

The filter below has gone with [its cause](../cause-zombies-through-the-tracer.md).

## How it showed
For 127 of 200 children.

## Cause
[Such waits are shown by a filter](pidfd-waitpid.md), and the keeper gives none to a process that has its own.

## Fix
Such a process is followed call by call, as [a filtered reader](filtered-reader.md) is, and the keeper collects its children at the entry to each wait.

## Test
`tests/programs/regressions/filtered-pidfd-wait.c`.

## Cost
Some 70 µs for each call of a process that took on a filter and then got a pidfd, and of its descendants.

## What is left
[A pidfd that another process has opened](lent-pidfd-wait.md).

## Attacks
Parents with a filter reaped by `waitpid(-1)` and the three kinds of `waitid`, under ignored signals: with a second thread, after an `exec`, and with a pidfd that is older than the filter. None of 960 children was missed.
