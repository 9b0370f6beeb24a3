# The command on record for a lost fork runs its whole job again

Found by a model checking clients' records.

## How it showed
A script forked three workers, and one was lost. `roam events --lost` gave `cd /home && sh job` for it. That ran all three, and left the results 1 1 2 2 3.

## Cause
`invocation` (`home/src/report/roll.rs`) takes the arguments that a process has, which for a fork are its parent's.

## Not fixed
It is open. A process that has made no exec of its own has no such command, and should be named as a fork of its parent.

## Test
`tests/cases/lost-fork-reruns-job`, which is expected to fail.
