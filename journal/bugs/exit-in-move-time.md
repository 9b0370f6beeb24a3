# `wait4` left out the time away of a child that ended in a move

## How it showed
A child that had computed away, and ended while it was being copied, was reported with its time at home alone.

## Cause
At a death the account goes to the parent and the child's record is emptied. A move kept that record listed for a little longer, and `wait4` looked there first.

## Fix
The parent's list of dead children comes first. An entry leaves it when its PID is used again. A parent that asks for its children's time also collects the accounts of
children whose own tasks have yet to hear of their deaths.

## Test
`tests/cases/exit-in-move-time`.

## Cost
Each request for the children's time walks the job's list of processes.

## Attacks
A second reader only read it and ran its test.
