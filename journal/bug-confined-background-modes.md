# A background command of a confined shell is not stopped for setting the modes

**Open.**

## How it shows
`stty -echo &` succeeds, where natively it is stopped by SIGTTOU. So an editor that is started in the background changes the modes under its shell.

## Cause
The kernel makes that check only on the controlling terminal, which [the job's is not](bug-confined-job-control.md). The relay sees that the modes have changed, but not who has changed them.

## Why it is not mended
No fix has been written. The keeper would have to stop each such `ioctl`, and do as the kernel does: look at the caller's mask and action, refuse an orphaned group, signal the group, and restart the call. That group can have members outside the job,
and a shell whose `tcsetpgrp` [was refused](bug-stolen-keyboard.md) would then see its foreground commands stopped.

## Test
`tests/cases/confined-background-modes`, which is expected to fail.
