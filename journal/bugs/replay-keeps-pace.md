# Now and then, a replay on a faster host was given up one try too soon

## How it showed
`tests/cases/replay-keeps-pace` failed in one of a few runs. The replay of `faster` differed in a `write`, and the process ended by SIGPWR.

## Cause
The pace fell only while a try got further, or showed a lead of at least 5 ms. If a step of 15% took nearly all of the worker's lead, the worker was still done just before
the main thread looked, but no lead was seen. So the try that would have worked was never made. With a shorter worker that is late by about 15%, 6 of 24 recoveries failed.

Only a replay that differs at least three times can meet this. The other cases of recovery, apart from `replay-slow-phase`, have no thread that has to be late.

## Fix
A try that shows a lead earns two more steps instead of one (`Manner::slower`). The same program was then recovered in 23 of 23 runs. The node's log now says why each try ended, and how it stood.

## Test
`the_pace_falls_once_more_when_a_lead_can_no_longer_be_seen`, and the case.

## Cost
One more try for some replays that cannot be exact. Protocol: a replay's plan has a new field.

## Attacks
Read, and the case repeated. The extra step cannot go below the least pace, and each try must still make the same requests.

A second reader checked `the_pace_of_a_replay_falls_only_while_that_may_help`, whose arguments changed with `Progress`. It has the same four replays and expects the same paces, so it is as strict.
