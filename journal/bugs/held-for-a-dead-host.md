# A held process that was to go to a dead host could not be woken

## How it showed
By reading, in the search for [another bug](woken-parents-fill-home.md).

## Cause
A signal or a lost child ends a hold, but the scheduler ignored both for a process that it had already ordered to move. That is usually over in milliseconds.
If the host has just died it takes up to 7 s, and the move fails at the moment when the children there are declared lost. The parent was then held again, and heard of the loss only in a turn, for which a full home has no memory.

## Fix
`Scheduler::woken` ends such a hold too. The order to move stands.

## Test
`a_held_parent_hears_of_a_lost_child_while_its_own_move_to_that_host_is_stuck` in `crates/sched/tests/moves.rs`.

## Cost
A process that is signalled just before it leaves may run at home for a moment first.

## Attacks
Only read. A woken process that is ordered to move cannot be held again for growth until that move is over, since `save_memory` looks at running processes. A large allocation is still refused to it.
So beside a dead host it could grow at home for up to 7 s, where it used to have 3 s. No run has shown that.
