# A reset link started a replay beside the old body

## How it showed
A firewall at home answered the link's packets with resets, while the host heard nothing. Home replayed the process at once, and the old body
computed beside it for the 5 s of its lease. Without `--recover`, the parent was told of SIGPWR while the body still ran.

## Cause
Only silence was timed against the lease. Any other end of a link was taken for the death of the runner.

## Fix
Home notes when it last granted a lease. When a link ends, its bodies are not lost until that has run out, with the same margin as after silence. Moves to that host fail at once.

Waiting alone made each killed runner cost 7 s, and its host with it. `planted_bugs::a_replay_that_makes_a_write_again` then saw too few replays to catch its bug.
So home also tries a new link meanwhile. A welcome shows that the old runner is dead, or has killed the old link's bodies, and ends the wait.

Without `--recover` there is no wait if the runner has closed the link, or if home has cut it off for a revocation or a flood. With `--recover` there always is, since a dying
runner's socket closes a moment before its bodies die.

## Test
`tests/cases/replay-after-reset`, and `tests/cases/loss-after-reset` for a job without `--recover`.

## Cost
Availability. If a link breaks and its host will not take a new one, a loss is seen after 7 s instead of at once. That includes a runner's death under `--recover` on a host that is drained or has no daemon.

## Attacks
- A successor could welcome the new link before a dying runner's bodies were killed: [replay-beside-dying-runner](replay-beside-dying-runner.md).
- By reading: the wait ends at most 7 s after the last lease was granted, so no later than after silence.
- Not closed: a daemon that has just restarted does not know a runner that has yet to connect to it. If that runner's link is reset just then, a second one may welcome the new link.
