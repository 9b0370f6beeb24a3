# A background command of a confined shell is not stopped for setting the modes

**Since mended:** see [cause-relayed-terminal](../cause-relayed-terminal.md).

**Open.**

## How it shows
`stty -echo &` succeeds, where natively it is stopped by SIGTTOU. So an editor that is started in the background changes the modes under its shell.

## Cause
The kernel makes that check only on the controlling terminal, which [the job's is not](confined-job-control.md). The relay sees that the modes have changed, but not who has changed them.

## Why it is not mended
In an attempt the keeper stopped each `ioctl` that sets the modes. For a caller in the background that neither blocks nor ignores SIGTTOU, it signalled the job's processes in that group, and had the call made again. The case passed 5 times in 5.
It was left out for what reading shows. The kernel refuses an orphaned group with EIO, where this would repeat the call for ever. The group can have members outside the job.
And a shell whose `tcsetpgrp` [was refused](stolen-keyboard.md) would see its foreground commands stopped. Each of those is worse than the bug.

## Test
`tests/cases/confined-background-modes`, which is expected to fail.
