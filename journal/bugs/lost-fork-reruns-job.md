# The command on record for a lost fork ran its whole job again

Found by a model checking clients' records.

## How it showed
For one of three forked workers, `roam events --lost` offered the whole script. That left the results 1 1 2 2 3.

## Cause
A fork has its parent's arguments. The first fix of [lost-command-altered](lost-command-altered.md) kept that, which was a wrong guess.

## Fix
Only a process that has made an `exec` has a command on record.

## Test
`tests/cases/lost-fork-reruns-job`.

## Cost
A lost worker of a pool is listed without a command.
