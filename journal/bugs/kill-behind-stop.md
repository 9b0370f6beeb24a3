# `roam kill` leaves a job stopped if its stop was still under way

Found by a model checking clients' records.

## How it showed
A job got `roam kill --signal STOP` and, a second later, `roam kill`, while its host was paused. Both succeeded. The job then stayed stopped, with SIGTERM pending. Without the pause it ended.

## Cause
`Broadcast::send` (`home/src/record/broadcast.rs`) adds SIGCONT only for a process that has stopped already. A deputy stops only once its body has (`stop_body_first`), which can take 5 s.

## Fix
A process that stops within 10 s of `roam kill`, with that signal still pending and not blocked, is continued then. Looking for a stop under way when the signal is sent would have missed one that the thread had just taken.

## Test
`tests/cases/kill-behind-stop`.

## Cost
None.
