# A test forbade a move that roam has to make

## How it showed
`placement::spreading::a_process_that_turns_to_shifting_bytes_comes_home` failed once, on cores that other labs shared. The process had come home, and left again 20 s later since "it had lacked a core for 20 s".

## Cause
The test's. Two processes that only write share home's core beside an idle node, and it asserts that nothing moves while they use ten CPU seconds. Since [trials](after-one-giant.md), work that has lacked a core for 20 s
must be tried on an idle node, whatever its calls are taken to be. With less than half of a core, ten CPU seconds take longer than that.

## Fix
It watches for those ten CPU seconds as before, but not beyond 18 s after the job's start. On a core of its own the ten seconds end first, so it is as strict there. On a shared one it sees fewer CPU seconds.

## Test
The same.

## Cost
None.

## Second reading
On a core of its own the test takes 14 s, so all ten CPU seconds are watched. The 18 s count from before the job's start, so no trial can fall within them.
On a machine so slow that the process is not home by then, the last check is empty. That it leaves and comes home is still demanded.
