# A slowed replay did less of other work that a timer ends (**partly open**)

## How it showed
A program sampled for a second, and then found that a worker was late. Its replay had to go at 43% of the pace for the worker to be late again, and so took only about that part of the samples.

## Cause
One pace served the whole log, although only a part of the first run had been slow.

## Fix
A thread's lead cannot be older than its last entry in the log, or the last moment at which all were at rest. The runner keeps track of that (`Progress::unchecked_since`), and the lower pace holds
only from there until every thread has met the log again after the difference. The program now gets all of its samples.

A second race at first extended the stretch to the end of the log, so work between two races was still slowed. Each race now adds a stretch of its own, at the same pace, which takes one try. After six, the last goes on to the end.
If no pace for the stretches helps, the whole log is slowed as before, so that no recovery is lost that used to work.

## What is left
Work during a race, or after the sixth of many, is still slowed. An exact answer needs a count of each thread's instructions, which hosts cannot be relied on to have.

## Test
`work_outside_a_race_keeps_its_pace`. `tests/cases/replay-slow-phase` has the program, and also one with two races. `the_rest_of_a_log_with_many_races_is_slowed` is for the bound.

## Cost
Protocol: a replay's plan and its progress each have a new field. A replay that cannot be exact may be made up to 25 times instead of ten.

## Attacks
If the race's outcome is printed only after the worker has been joined, the stretch was not found and the whole log was slowed. The process was recovered, but with 47% of its samples, against 42% before the fix.
Such a stretch now begins where the process last got a second thread (`Progress::threaded_since`, one more field), and the program got all of its samples in 13 runs of 14.
In the other it got 42% ([replay-late-outcome](replay-late-outcome.md)).
Nor did that help if it had had another thread all along ([replay-hidden-race](replay-hidden-race.md)). Both are mended since, and [replay-old-worker](replay-old-worker.md) is left.

## Second reading
By reading, no recovery is lost that used to work: every order of tries still ends with the whole log at each pace. `work_outside_a_race_keeps_its_pace` demands full pace after the second stretch now, and is stricter than before.

`tests/cases/replay-slow-phase` needs the cores of its own that `tests/cases/run` gives it. With three labs on four cores it failed once in eight runs, with 56%, since the first run need not have had a whole core there.
A comparison with the first run's own count passed twelve times in twelve under such load. But a further reader found it weaker: a starved first run lowers the bar, and even 6753109 could pass. So the case was put back as it was.
