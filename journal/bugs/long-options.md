# Very long options hung `roam run`, or left files behind

## How it showed
`--hosts` with some 65,000 bytes made `roam run` wait for ever. With 30,000 control characters each try failed, and left a file of root's in the state folder that no limit counted.

## Cause
A keeper repeats its job's request when it greets the daemon, and adds to it. The daemon read no greeting above 64 kB, and the keeper tried again for ever.
The request also reaches the keeper as JSON in one variable, which Linux limits to 128 kB, and the job's file had been made before that failed.

## Fix
The limit of 64 kB holds only for users other than root, and the command says so itself when its request is longer. The daemon refuses a job that it could not pass to a keeper before it makes a file.

## Test
`tests/cases/long-options`.

## Cost
None that can be measured.

## Attacks
`--hosts`, `--on` and `--confine` with 20,000 to 100,000 quotation marks each gave an error at once, and a command of 100,000 arguments ran.
