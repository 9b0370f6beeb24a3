# An inner `roam run` dropped its flags

## The problem
Inside a job, `roam run` only execs its command. It refused `--confine` and `--hosts`, and ignored the rest. So `roam run --recover ./sim` in a script died with its host if the script was itself run under `roam run`.

## Options
| option | verdict |
|---|---|
| Honour the flag for that subtree | recovery is a property of the job's links and sandboxes, and `--max-cores` of its scheduler. Not built |
| Always refuse | a script that asks for recovery could then not be run inside a job that has it |
| Put the job's options in its environment | every program would see that, and `env -i` would lose it |
| Ask the daemon, which knows the job by its keeper | chosen. It is asked only if there is such a flag, so a plain inner `roam run` still needs no daemon |

`--recover`, `--max-cores`, `--memory`, `--cpus`, `--on` and `--shuffle` are refused with status 125 unless the job keeps what they ask. So is any of them if the daemon cannot be asked.
`--no-recover` and `--quiet` promise nothing about the command, and are still ignored.

## Test
`tests/cases/nested-recover`.
