# Bash misreads the first word of a lost process's command

Found by a model testing the researcher's commands, at 1505b09d.

## How it shows
`roam run beta=0.5/simulate input` is lost, and `roam events --lost` offers `cd /home && beta=0.5/simulate input`. Bash takes the path for an
assignment, and runs `input` as a command. Without arguments it would run nothing, and succeed.
`roam run time -v ./job` is offered as `time -v ./job`, where `time` is bash's keyword. It breaks U18.

## Cause
`listing::quoted` leaves `=` and bash's reserved words bare, which is safe for every word but the first.

## Fix
The first word is quoted if it has an `=` or is a keyword.

## Test
`tests/cases/lost-command-misread`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
