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
