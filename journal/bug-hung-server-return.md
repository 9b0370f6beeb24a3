# A return home waits for a hung file server

## How it showed
A process had changed a page of a private mapping. It then made a call that works only at home, and waited for as long as the file's server hung. Natively it would not have needed the server.

## Cause
To write that page into the deputy, the kernel first reads the file's own page, if that is no longer in the cache.

## Not fixed
Linux has no call that gives a private mapping a changed page without reading the file's. These ways were rejected, on paper:

| way | why not |
|---|---|
| give up after some time | that ends a process by SIGPWR which would have gone on when the server came back |
| map plain memory over the page | `MADV_DONTNEED` would then give zeros in place of the file's bytes, and `mremap` of the whole mapping would fail |
| lock the file's pages in home's memory | a guest would take up to 2 GB of home's for each file that it maps writably |

## Test
`tests/cases/hung-server-return`, which is expected to fail.
