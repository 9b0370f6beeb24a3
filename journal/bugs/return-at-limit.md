# A process at its `ulimit -v` could not come home

## How it showed
Whatever needed home then never happened, such as the core dump after a failed `malloc`.

## Cause
A return maps the process's memory beside the deputy's own pages, which count against the same limit: 2.7 MB, and 1.1 MB for each thread.

## Fix
Lifting the limit for the return would take `CAP_SYS_RESOURCE`, which root may lack. Instead a body gets that much less than its limits on address space and data (`calls/limits.rs`).
The runner makes its allocations, and one that is refused is made again at home, so the program sees its true limit. So is a new thread, or a new limit, that would leave too little room.

A limit that another process lowers to less than that still makes a return fail, and the process then ends by SIGPWR. See [limited-from-outside](limited-from-outside.md).

## Test
`tests/programs/regressions/return-at-limit.c` and `threads-at-limit`.

## Cost
Under such a limit, each `mmap`, `munmap`, `mprotect` and `brk` stops for the runner. A process within a few megabytes of it runs at home.

## Attacks
Python made threads until its `ulimit -v` refused one, and set limits in one thread while another spawned commands. Both gave native results away and under `--shuffle`.
