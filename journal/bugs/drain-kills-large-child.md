# A drain sends a fork home, where the child is killed

Found by a model testing the fix for [forks on drained hosts](born-on-drained-host.md), which brought it.

A small guest forks after `roam drain`, and its child grows beyond home's memory. The child ends by SIGKILL. At 8b984cf8 it ran to its end on the drained host.
That happens with `--on`, and also without it while home's cores are busy, so that the parent has not left yet. No other host had room.

**Cause.** `consider_fork` asks only whether home has room for the parent. Once at home, the child cannot go back.

**Fix.** That change was undone.

**Test.** `tests/cases/drain-kills-large-child`. It failed 3 of 3 runs, and passed with `CONTROL=1`.
