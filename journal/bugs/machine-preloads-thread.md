# A thread from `/etc/ld.so.preload` makes `roam run` refuse

Found by a model mending a related bug. Still open.

## Cause
Only a process with one thread can be seized. [Starting again without `$LD_PRELOAD`](preloaded-thread-refused.md) does not shed a library that the machine preloads.

## Test
`tests/cases/machine-preloads-thread`, which is expected to fail.
