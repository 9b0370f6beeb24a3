# A parent that waits through an io_uring is told of SIGKILL

For what is done now, and why no more can be, see [its cause](../cause-fatal-signals-wait-for-the-tracer.md). What follows is from before that.

## How it shows
Its child waits for a hung disk and is sent SIGTERM. The ring then says that the child has died of SIGKILL. By reading, so do the 32-bit waits.

## Cause
Only SIGKILL ends that wait of a traced process, and the keeper [corrects the status](hung-disk-signal.md) as `wait4` or `waitid` ends. A ring gives its result without any call.

## Why it is not mended
A tracer cannot amend that result. In an attempt the child of a parent with a ring was treated as if its parent were outside the job, and so left waiting for a local disk. The case passed in its one run, but only because it lets the disk go on after 30 s: the child had hung until then.
The keeper cannot see how a parent with a ring is going to wait, so those that use `wait4` would hang too. That brings [a worse bug](hung-disk-signal.md) back, so it was left out.

## Test
`tests/cases/hung-child-ring`, which is expected to fail.
