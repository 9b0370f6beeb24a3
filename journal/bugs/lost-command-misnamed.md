# The command of a lost process can run another program

Found by a model testing the researcher's commands, at 1505b09d. Still open; no fix has been tried.

## How it shows
A launcher starts `new/simulate` under the name `simulate`, as `execl(path, "simulate", ...)`, `exec -a` and Python's `executable=` do.
After its host's crash, `roam events --lost` offers `simulate input`. That runs whatever has this name on the PATH, or nothing. It breaks U18.

## Cause
`Record::note_invocation` keeps the arguments alone, and not the path that was given to `execve` (`AT_EXECFN`).

## Test
`tests/cases/lost-command-misnamed`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
