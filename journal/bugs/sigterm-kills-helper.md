# An inherited SIGTERM kills a script's first pipeline

Found by a model trying to break [the fix for `roam kill`](kill-misses-shells-command.md), which brought it. Still open; no fix has been tried.

## How it shows
Twelve held scripts run `trap : TERM; number=$(grep 4 input | cut -c1-2)`, and their group gets SIGTERM 0.8 s after their start. Each goes on with an empty number. SIGHUP does the same.
A lone `cat` is spared. `cp input copy` is not, if a forebear handles the signal. That breaks B13.

## Cause
An heir takes the signal when it first waits, which a pipeline's subshell and its reader do at once, or before it makes a file.

## Test
`tests/cases/sigterm-kills-helper`, which is expected to fail. It failed 3 of 3 runs, passed 3 of 3 before that fix, and passes without roam.
