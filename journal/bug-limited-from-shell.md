# A guest whose limit was lowered from outside its job cannot come home

**Open.**

## How it shows
After `prlimit --pid` from a shell has lowered its limit on memory to about its size, a guest ends by SIGPWR at the first call that needs home.

## Cause
The limit is set on the deputy with no stop, and a return maps the process's memory there.

## What was tried
Nothing has been built. Raising a hard limit takes `CAP_SYS_RESOURCE`. [limited-from-outside](bug-limited-from-outside.md) has the fix for a caller inside the job, and why reserving the addresses would not do.

## Test
`tests/cases/limited-from-shell`, which is expected to fail.
