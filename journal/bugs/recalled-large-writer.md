# A parent that has written much of a stale mapping sees a lost child late

**Open.** It is what the fix of [recalled-writer](recalled-writer.md#a-failed-attempt-for-large-mappings) has left, and that file has the details.

## How it shows
The file has changed, so the parent has to come home, and it is frozen for all of that move.

## Cause
Its written pages can be saved behind guards only up to 8 MB.

## Why it is not mended
`PROT_NONE` in place of guards passed the case, but gave two wrong answers, and was dropped.

## Test
`tests/cases/recalled-large-writer`, which is expected to fail.
