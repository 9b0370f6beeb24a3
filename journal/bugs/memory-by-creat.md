# A write to memory that was opened by creat was lost

## How it showed
A model testing clients opened a child's `/proc/PID/mem` by `creat`. The child stayed away, and the write went to its deputy.

## Cause
Which calls open a file was written in several lists, and three lacked `creat`. All lacked `open_by_handle_at`.

## Fix
`roam_abi::opens` has that once, with the places of each call's arguments. The lists that remain name the opens that a fast path can take, where a missing call only takes the slow one.

## Test
`tests/cases/memory-by-creat`.

## Cost
See [memory-written-from-home](memory-written-from-home.md).
