# Spare threads used up a limit on processes

A process at home has been helped since: see [its cause](../cause-roams-own-children.md). What follows is from before that.

## How it showed
Beside a file server, a guest whose `RLIMIT_NPROC` allowed 11 children had 5.

## Cause
Each deputy's [spare thread](hung-server-loss.md) counts against that limit, and against a cgroup's.

## Fix
When a limit refuses a deputy's fork or thread, all spare threads of the job end, it gets no more, and the call is made once again. The keeper does not see a refusal at home,
so a process whose limit is below 4,096 gets no spare thread in the first place. Spare threads can still cost a process at home, or another job, a fork under a higher limit.

## Test
`tests/cases/spare-at-limit`.

## Cost
Such a process [ends by SIGKILL](hung-server-signal.md) if it is lost or signalled while it waits for a hung server.
