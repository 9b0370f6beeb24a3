# A replay did not know when a thread woke

## The problem
A replay on a faster host can lose a race between threads that the first run won, and is then tried again more slowly from where the race may have begun.
It knew a thread's birth, but not its waking from a futex, which never reaches the runner. So with a worker that waited long before its race, all the work since its birth was slowed, and a second of sampling got 45% of its samples.

## Options
| option | verdict |
|---|---|
| Log each thread's CPU time in the first run | every run under `--recover` would pay, for a rare replay |
| Call it the result of a slower machine | a native run on half a core does give it, but it is half of the user's statistics |
| Have the replay itself watch its threads' CPU times | chosen. The place where one last began to compute after a pause of 100 ms is one more place from which slowing is tried |

## Result
`tests/cases/replay-old-worker`, unchanged but for its mark, gives 113% of the samples, in one run on a busy machine.

## Cost
A replay with several threads reads one small file for each 5 ms. One that differs for good may be tried up to eight times more before it is given up.

## What is left
Work that is done during a race is still slowed with it, as on a slower machine. Only a count of each thread's instructions could be exact there, and hosts cannot be relied on to have one.

What is still open shows in `tests/cases/replay-samples-in-race`, which is expected to fail.
