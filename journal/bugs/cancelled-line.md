# The shell got a line that had been cancelled, or that a confined job had changed

## How it showed
A command was typed ahead during a confined job, and the job was then ended with Ctrl-C. The shell ran the command, which natively is thrown away.
And by setting `ISTRIP` as it ended, a job turned `echo »false` into `echo B;false`.

## Cause
Both came with [putting an unread line back](confined-type-ahead.md). Ctrl-C empties only the user's terminal, and the line had moved to the job's.
A line that is put back is edited a second time, in modes that the job may have chosen.

## Fix
The relay forgets the line on SIGINT, SIGQUIT, SIGTSTP and SIGCONT, and when another program changes the modes. It puts none back that was read in modes of the job's, and restores the user's first.
So what goes back is only what the terminal gave, in order and in the user's own modes. More than 2 KiB is not put back either, since a full terminal drops keys without an error.

## Test
`tests/cases/cancelled-line`.

## Cost
In those cases the lines that were typed ahead are lost, as they were before.
