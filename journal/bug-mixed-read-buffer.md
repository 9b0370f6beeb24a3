# A read into a mostly shared buffer is held for memory that it does not need

**Open.**

## How it shows
A read of 1.2 GB into one private page and a file's shared mappings had not ended after 20 s, on a lone node of 1 GB beside a busy sibling.

## Cause
[read-into-mapping](bug-read-into-mapping.md) goes by the buffer's first page alone.

## What was tried
Nothing yet.

## Test
`tests/cases/mixed-read-buffer`, which is expected to fail.
