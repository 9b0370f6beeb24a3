# An ignored signal makes a FUSE server give up the close that `exec` makes

**Open.**

## How it shows
A file that is open for writing with `O_CLOEXEC` is not stored, if an ignored signal comes while the server is at it and the server honours interruptions.

## Cause
[A close is made with the ignored signals blocked](bug-interruptible-server.md). An exec hands the mask to the new program, and so is not.

## Why it is not mended
No fix has been written. The keeper could block them and put the mask back at the exec's stop. But an exec by any thread, by a deputy and by a child of `vfork` each ends on another path, and a mask that is left over on one would harm every program.

## Test
`tests/cases/interruptible-exec`, which is expected to fail.
