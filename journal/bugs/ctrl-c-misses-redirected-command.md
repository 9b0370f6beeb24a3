# Ctrl-C misses a command whose output is redirected

Found by a model trying to break [the fix for an interrupted make](interrupted-make-keeps-targets.md), which brought it.

## How it shows
Twelve held dash scripts run `trap 'exit 1' INT; simulate 2>log`. Their parent handles SIGINT, as make, bash and Python do, and their group gets it. All twelve commands run to their end.
So do 5 to 12 of bash's after `echo a >scratch`. With SIGTERM, dash's commands were missed before that fix too. That breaks R2 and B6.

## Cause
`step` in `catching_up.rs` delivers the signal before a file is made, also if the process handles it. The shell only notes it, and forks a child that is no heir.

## Fix
Only a signal that would kill the process comes before a new file. So one that handles it can again make a file after its forebear's cleaning up (`tests/cases/handler-keeps-target`).

## Test
`tests/cases/ctrl-c-misses-redirected-command`. It failed 3 of 3 runs, passed 3 of 3 before that fix, and passes without roam or if the parent handles nothing.
