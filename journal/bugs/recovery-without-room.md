# A process was not recovered if memory was full for a moment

## How it showed
A process of 350 MB ended by SIGPWR, with its image and log intact, although two nodes had room for it five seconds later.

## Cause
Each refusal of room counted as a failed try, and the fourth was final. All four took a few milliseconds.

## Fix
The search for a node (`home/src/placement/replay.rs`) goes on until one has room: open hosts first, then home, and after a pause also the nodes that have lost the process or failed its replay.
It has no deadline, since nothing has failed: like a process that is held for memory, this one is listed, has an event that says what it waits for, and can be killed.

The end of a link often follows the death of its body. That was counted as a second loss, and is now ignored while a node is being looked for.

## Test
`tests/cases/recovery-without-room`, and `recovery::one_failure_is_one_loss`.

## Cost
A process that was larger than every node that was left waits for a larger one, and [its user is told](replay-too-large.md).

## Attacks
Three of five nodes crashed at once under eight processes of 250 MB, with no room for all. The six that were lost were recovered, with the right answers.
A process that fitted nowhere hung, as said above.
