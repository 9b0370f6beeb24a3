# A read into a mapping that reaches past its file loses bytes

Found by a model testing the core.

## How it showed
A guest reads two pages from a pipe into a private mapping of a file that has one. Natively the read gives 4,096, and the next read the rest. On a host it fails with EFAULT, and the pipe is empty. A random comparison with native runs first met it with `pread`.

It failed 3 runs of 3. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: `Window::writable` (`image/src/window.rs`) goes by a mapping's rights, so pages past the file's end pass for usable and the call is not sent home. The deputy reads everything. The runner cannot write it all, and answers EFAULT (`host/src/body/calls/mod.rs`).

## Fix
The runner reads the last byte of a buffer that lies in a file's mapping. If that faults, the buffer counts as ending at the first page that does.

## Test
`tests/cases/read-past-mapped-end`.

## Cost
One more read of the body's memory for each call with such a buffer.
