# An inherited SIGTERM kills a script's first pipeline

Found by a model trying to break [the fix for `roam kill`](kill-misses-shells-command.md), which brought it.

## How it shows
Twelve held scripts run `trap : TERM; number=$(grep 4 input | cut -c1-2)`, and their group gets SIGTERM 0.8 s after their start. Each goes on with an empty number. SIGHUP does the same.
A lone `cat` is spared. `cp input copy` is not, if a forebear handles the signal. That breaks B13.

## Cause
An heir takes the signal when it first waits, which a pipeline's subshell and its reader do at once, or before it makes a file.

## Fix
That fix is undone for a group's SIGTERM and SIGHUP, which also killed some children of `nohup` before they could ignore the signal. It stays for `roam kill`, by which a user means to end everything.
A script that traps that SIGTERM and goes on can still lose its first pipeline.

## Test
`tests/cases/sigterm-kills-helper`. It failed 3 of 3 runs, passed 3 of 3 before that fix, and passes without roam.
