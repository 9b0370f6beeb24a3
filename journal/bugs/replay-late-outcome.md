# A race whose outcome showed late had the whole replay slowed, about once in ten

## How it showed
A program sampled for a second, had a race with a worker, and printed who had won only after the join. In one recovery of ten or so it got 42% of its samples.

## Cause
A replay had one guess at the stretch that led to its difference, and slowed the whole log if no pace for that stretch helped. Any computing between the join and the difference makes that guess a stretch
without the race. That is by reading: no failing run was traced.

## Fix
A stretch that does not help now reaches back to the next earlier place where the lead may have begun (`Progress::origins`, `Manner::reaching_back`). The whole log comes last.

## Test
`a_stretch_that_does_not_help_reaches_back_step_by_step`, and `tests/cases/replay-late-outcome`, which is no longer marked. Its steps and verdict are as before, in a function that it shares with two other cases.

## Cost
Protocol: a replay's plan has a new field. A replay that cannot be exact may be made up to some 40 times instead of 25, if its threads are ahead in each.

## Second reading
An engineer who did not write the change accepts it. `judge_pace` has the two cases' steps, times and limit of 70% word for word. In their program the semaphore is posted before a worker is born, so it never waits, unless the new step
`early` is given. At `a224000`, `replay-hidden-race` fails with 42%. This case passed its one run there, as it does nine times in ten, so it is the unit test that guards the fix.

## Attacks
By reading, no recovery is lost that used to work. `origins_tried` only rises, and every order of tries still ends with the whole log at each pace.
