# Workers that grow at home by other means than `mmap` can be killed

This is mended for `mremap`, and still open for the rest.

## How it shows
Three workers take 500 MB each in huge pages, on a home of 1 GB beside an idle host. The kernel killed one when they got that memory by `brk`, `mremap` or `mprotect`.

## Cause
Only a plain `mmap` was [granted before it was used](bug-home-filled-at-once.md). Huge pages fill faster than samples come.

## Fix
The job's filter now also stops an `mremap` to 2 MB or more. If that adds 2 MB or more, it is granted like an `mmap`. This is how `realloc` grows a large array.

## What is left
| way | why it is not granted |
|---|---|
| `brk` | A filter cannot tell by how much the heap grows, so every step of `malloc`, which is 128 KB, would need a stop |
| `mprotect` | Each new thread's stack would count as 8 MB that are about to be touched, and threaded programs would be held for nothing |
| `MAP_NORESERVE` | Runtimes reserve gigabytes with it that they never touch |
| one large `read` into memory that was allocated earlier | It would need a stop at every `read`, or at least a filter that the kernel cannot cache |

## Test
`tests/cases/late-sampled-growth` names the ways with which a worker was killed, and is expected to fail. `home_stops_only_what_the_keeper_must_see` in `crates/abi` checks the stop.

## Cost
A stop for each `mremap` of a mapping of 2 MB or more at home.
