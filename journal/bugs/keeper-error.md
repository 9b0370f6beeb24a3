# A process that was killed after an error of the keeper's left no record

## How it showed
It ended by SIGKILL, and its job had no loss. The reason was only in the node's log, which its user may not be able to read.

## Cause
Only a process that was away was declared lost after such an error.

## Fix
One at home is now reported in the same way: on its terminal, in `roam events --lost` and in its job's count, with home as the node.
The signal is still SIGKILL, as when the keeper itself dies. The error may have left its memory or registers half made. Any other signal would need a thread to be resumed, and the help of the keeper that has just failed.

## Test
`tests/cases/keeper-error`.

## Cost
None.

## Attacks
Some 5,400 children that made threads, forked, ran programs and read `/proc` were killed at random moments: at home, confined, away and under `--shuffle`. None was reported as lost.
