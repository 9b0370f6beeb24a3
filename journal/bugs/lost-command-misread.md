# Bash misreads the first word of a lost process's command

Found by a model testing the researcher's commands, at 1505b09d. Still open; no fix has been tried.

## How it shows
`roam run beta=0.5/simulate input` is lost, and `roam events --lost` offers `cd /home && beta=0.5/simulate input`. Bash takes the path for an
assignment, and runs `input` as a command. Without arguments it would run nothing, and succeed.
`roam run time -v ./job` is offered as `time -v ./job`, where `time` is bash's keyword. It breaks U18.

## Cause
`listing::quoted` leaves `=` and bash's reserved words bare, which is safe for every word but the first.

## Test
`tests/cases/lost-command-misread`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
