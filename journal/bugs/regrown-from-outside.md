# Changed pages outlive a truncation by a process outside the job

**Mended: see [cause-changes-without-events](../cause-changes-without-events.md).** What follows is from before that.

## How it shows
Another process shortens a file and makes it long again. A guest keeps some changed pages of its private mapping, which Linux would have discarded.

## Cause
The keeper sees only the job's own truncations. Of others it learns from marks in some of the mapping's pages.

## What was tried
[widely-regrown-map](widely-regrown-map.md) goes through inotify, fanotify, leases and a mark in every page, and says why none will do.

## Test
`tests/cases/regrown-from-outside`.
