# Half of a store that faulted reached a shared file

## How it showed
A model checking a record of requests against the promises stored eight bytes across the end of a mapped file. Away it got its SIGBUS, but four bytes were in the file.

## Cause
The deputy makes such a store by `process_vm_writev`, which copies until it faults.

## Fix
If a store spans two pages, the same call first copies its last byte onto itself (`Access::probe`). So a fault in either page comes before any change. Going home for each such store was rejected, since any `memcpy` makes them.
A string instruction that reads shared memory in unaligned items is cut at the page's edge, and an item across it is copied at home.

## Test
`tests/cases/half-stored`.

## Cost
No further trip. An unaligned `rep movsq` from shared memory that crosses a page brings the process home.
