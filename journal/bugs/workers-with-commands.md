# Workers that run commands were not seen to lack a core

## How it showed
`placement::spreading::workers_that_run_a_command_every_few_milliseconds_leave_a_crowded_home` failed now and then on a busy machine. Two or three workers shared home's core for the whole 30 s, with a quarter of it each,
beside an idle node. `roam why` said that they had had no reason to leave. In a replica that allows 12 s, 9 runs of 24 failed.

## Cause
At home, a process wants a core if it is runnable at two samples in a row. These workers sleep while their command runs or waits for the core, and short commands are not counted. The slower the machine, the more of the time that is.
The job then seemed to fit its one core, so the trial after 20 s did not begin either.

## Fix
A worker at home counts as runnable while its only child is a short command that runs there (`Table::waits_for_command`). That holds only if it computes for 3 ms or more for each command, so scripts that merely start others are as before.

## Test
`workers_that_are_mostly_seen_waiting_for_their_commands_lack_a_core` in `crates/sched`, and the test above. The replica passed 10 of 10, each within 4 s.

## Cost
Such workers leave a crowded home sooner, although [they may gain nothing](workers-go-back-and-forth.md) while it has one core.

## Tried against the fix
A second engineer ran a Python pool in which every other task runs a command every few milliseconds. It spread over three nodes, and gave the right sum.
