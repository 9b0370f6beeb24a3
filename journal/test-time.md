# The time that the tests take

## The problem
`make test` took 21 minutes of 32 cores, too long for each step of a change, and it grew with every bug. 121 of its 424 cases were a script of one line
and a C program, each with a lab of its own.

## What was tried
| option | result |
|---|---|
| those programs share labs | done, but it gains next to nothing: a lab of two nodes is up in 0.06 s and down in 0.02 s. The programs themselves take 8 s on average |
| run them under nextest, like the small programs | not done. Two tests would share four cores where one has them now, and many of these programs look for a race between two cores at home, or measure CPU time. They would pass more easily, or fail for no fault |
| one folder of programs, with the modes in each header, under the runner of the cases | chosen: 104 scripts are gone, and compiler flags, user, lab, modes and time limit are as they were |
| start the slow cases first | chosen, by a rule (open bugs and emulated machines), with the short programs last. A list of times would go stale. It can save at most the longest case, about 150 s, and was not measured |

A lab is used again only if the last program passed and left no process, and that program's files are removed.
Four such cases stay scripts: two need a limit or a check of the machine first, and two lend their program to another case. So do those of open bugs.

## `make test-quick`
Timed on five cores of a busy machine, and worked out for 32:

| part | measured | on 32 cores |
|---|---|---|
| 385 unit tests, simulations, small programs and one storm | 587 s in all; the longest is the storm, with 61 s | about 65 s on 17 threads |
| the 103 programs | 814 s in all | about 105 s in 8 lanes |

The check of the hand-off's model takes 106 s by itself, so it is left to `make test`.

## Guessed wrongly
That starting a lab is what makes a case slow.

## Scripts
`scripts/check-scripts` exempts older files by a list, since a release's archive has no history. Three of shellcheck's notes are off for the whole project
(`.shellcheckrc`), because each fires on an idiom of the cases.
