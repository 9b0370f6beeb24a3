# The command for a lost process ran on other input

Found by a model testing the clients.

## How it showed
After a `chdir`, the command that `roam events --lost` offered succeeded with another result. After a change of title, the title was offered.

## Cause
The folder and arguments were read at the time of the loss.

## Fix
They are read at the stop after `exec`, before the program has run. A mere fork [has none](lost-fork-reruns-job.md). The roll of unfinished processes uses the same.

## Test
`tests/cases/lost-command-altered`.

## Cost
Two reads of `/proc` for each `exec`, in the place of two of its stack; not measured. The keeper holds each living program's arguments.
