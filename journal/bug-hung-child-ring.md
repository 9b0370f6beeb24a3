# A parent that waits through an io_uring is told of SIGKILL

**Open.**

## How it shows
Its child waits for a hung disk and is sent SIGTERM. The ring then says that the child has died of SIGKILL. By reading, so do the 32-bit waits.

## Cause
Only SIGKILL ends that wait of a traced process, and the keeper [corrects the status](bug-hung-disk-signal.md) as `wait4` or `waitid` ends. A ring gives its result without any call.

## Why it is not mended
No fix has been written. A tracer cannot amend that result. The child could be left waiting for the disk, as it is if its parent is outside the job. But the keeper cannot see how a parent with a ring is going to wait, so those that use `wait4` would hang too.

## Test
`tests/cases/hung-child-ring`, which is expected to fail.
