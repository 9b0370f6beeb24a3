# A shell inside a confined job has no job control

## How it showed
`roam run --confine . bash` says that it cannot set the terminal's process group.

## Cause
The job's own terminal [is not its controlling one](bug-typed-after-prompt.md), and the kernel lets a process choose the foreground only on that.

## Not fixed
These ways were rejected, on paper:

| way | why not |
|---|---|
| start a session on the job's terminal | the command leads the process group that the user's shell made, and the kernel refuses `setsid` to such a process. In a child it would lose the PID that `roam run` promises |
| give the job the user's terminal | it could read what is typed after the prompt again |
| have the keeper answer `TIOCGPGRP` and `TIOCSPGRP` | the kernel would still send Ctrl-C and Ctrl-Z to the old group, and stop no background reader. Choosing the group on the user's terminal too lets a job in the background take the keyboard |

The last could be made safe if the relay chose the group, and only while one of the job's was in front. It would also have to tell which process reads, which it cannot see.

## Test
`tests/cases/confined-job-control`, which is expected to fail.
