# A return home waits for a hung file server

## How it showed
A process had changed a page of a private mapping. It then made a call that works only at home, and waited for as long as the file's server hung. Natively it would not have needed the server.

## Cause
To write that page into the deputy, the kernel first reads the file's own page, if that is no longer in the cache.

## Not fixed
Linux has no call that gives a private mapping a changed page without reading the file's. Each way was tried on Linux 7.3, in a program of its own, with the page out of the cache and a FUSE server stopped:

| way | what happened |
|---|---|
| write the whole page through `/proc/PID/mem`, `process_vm_writev`, or a `read` into it; `MADV_POPULATE_WRITE` | each waits for the server |
| userfaultfd for missing pages | `EINVAL`: such a mapping cannot be registered |
| userfaultfd for asynchronous write protection, which can be, and then `UFFDIO_COPY` or `UFFDIO_MOVE` | `EINVAL` |
| map plain memory over the page | no wait. But `mremap` of the whole mapping then fails with `EFAULT`, and `MADV_DONTNEED` gives zeros in place of the file's bytes |
| move another changed page of the same file there, with `mremap` | no wait. `mremap` fails in the same way, and `MADV_DONTNEED` gives the bytes of the other offset |
| change the page in the deputy before the server hangs | no wait, and exact |

So the only exact way is for the deputy to keep a copy of every page that the body *may* change, from the `mmap` on. That is up to 2 GB of home's memory for each mapping of each guest, which natively costs nothing until it is written.
It would trade a wait that ends with the server's hang for jobs that fill their home. Keeping only small mappings would pass the case, but help few programs: their data pages would come home, and then wait for their code, which is in the same file.

Giving up after some time is no better. It ends a process by SIGPWR that would have gone on when the server came back.

## Test
`tests/cases/hung-server-return`, which is expected to fail.

## Second reading
By reading. The table holds, but **not that the only exact way is to copy every page that may change.** A host could map such pages without the right to write, as it does a stand-in, and at the first store have the deputy make its own copy.
Natively too the server may be needed at just that store, and home would hold only the pages that the process has changed. It would cost a trip for each such page or run of pages, in the data of every library, and the runner would have to hide the protection from calls and from `/proc`.
That was not built. So the case is open, and not impossible. It is a wait, and no wrong byte.
