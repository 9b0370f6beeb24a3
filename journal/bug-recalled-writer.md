# A large parent whose writable mapping is stale sees a lost child late

**Open.**

## How it shows
A parent has to come home because a file that it maps has changed. If the mapping is writable or executable, the parent is frozen for the whole copy, and hears of a lost child only then.

## Cause
It must not read its old copy of the file. A read-only mapping is [covered with guard regions](bug-recalled-parent.md), so that the process can run meanwhile. Those would discard the pages that the process has written.

## What was tried
Nothing beyond that fix.

## Test
`tests/cases/recalled-writer`, which is expected to fail.
