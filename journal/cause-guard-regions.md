# Guard regions kept every threaded process at home

## The problem
From 2.42 on, glibc's `pthread_create` makes each stack's guard with `madvise(MADV_GUARD_INSTALL)`. That call pinned a process, and forks inherit a pin.
So `import numpy` and a `Pool` stayed at home, and only `roam why` said so.

A guard region is a mark in the page tables. No mapping is split, and the kernel shows the page as swapped, so a capture that knew nothing of it tried to read it.

## Options
| option | verdict |
|---|---|
| Answer `EINVAL`, as Linux before 6.13 does. glibc then uses `mprotect` | not built. It needs a filter at home, and is an answer that home's kernel never gives |
| Turn guards into `PROT_NONE` on hosts that lack them | not built. The fault's code, `mprotect`, `mremap` and the list of mappings would all differ |
| Carry them in the image | chosen |

## What was built
- **A capture** finds them with one `PAGEMAP_SCAN` of the whole address space (Linux 6.15). On 6.13 and 6.14 it tries to read each swapped page of anonymous memory. A unit test holds the two ways together; no such kernel was run.
- **Only the copy that will run gets them.** A pre-copy, a template and a snapshot just lack those pages. So a guard that comes or goes between two rounds needs no code: it is a page that was dropped.
  An image for recovery is an image like any other.
- **Home's kernel decides.** The runner answers `EINVAL` for a home that has none, or the process could never return. A host that has none refuses an image with guards, and sends home a guest that asks for one.
  So in a mixed pool, threaded jobs from a new home use only the new hosts.
- **Paging** treats each stretch between guards as a mapping of its own, since replacing a mapping would drop them.
- **Guards in a mapped file, in locked memory or among the arguments** keep the process at home while they last. A deputy keeps those mappings, and so would keep guards that the body has removed. glibc makes none of these.

One thing was nearly missed. The runner decides from the list of mappings whether a call's buffer can be written. For a buffer in a guard, a `read` would have taken bytes from a pipe and then had nowhere to put them. It now also asks for swapped pages in the buffer, and tries those.

## Result
In the lab, on four nodes of one core, with Debian's glibc 2.43 (`libc6` 2.43-7, given to Python by `ld.so --library-path`). The job imports numpy, starts a thread, and maps eight Monte Carlo tasks over `Pool(4)`. One run each, on a busy machine.

| | CPU time away | seconds | results |
|---|---|---|---|
| home alone, without roam | | 19.3 | |
| `6ea925e` | 0% | 17.8 | the same |
| now | 70% | 7.5 | the same |

## Cost
On a kernel with guard regions, each capture walks the page tables once more, each output buffer of a forwarded call costs one more `ioctl`, and a runner has one more descriptor for each body. None of this was timed.

## Tests
`guard_regions` in `tests/programs`, `tests/cases/guarded-stack` and `guards-on-old-kernels`. `restless` makes and removes guards under `precopy::no_change_to_memory_is_missed`, and `paged` has one under `placement::disk::`.
The old kernel in the two cases is a filter that fails roam's own question for the advice.
