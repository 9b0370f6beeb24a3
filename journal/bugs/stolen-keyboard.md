# A confined job could take the keyboard from the rest of its pipeline

## How it showed
In `roam run --confine . job | prompt`, the job made a process group and gave it the foreground. `prompt` was stopped for reading the terminal, and the job got the password that was typed for it.

## Cause
It came with [job control](confined-job-control.md). The job could pass on a foreground that it only shared.

## Fix
The job cannot leave its first group while that has a program from outside the job (`is_shared` in `os/src/confine/foreground.rs`). The callers of `roam run` do not count, or a script could start no shell:
if one of them reads, it is stopped, and the user's shell takes the terminal back.
If there is such a program from the start, the keeper answers neither request, so that a shell in the job does without job control from the start.

## Test
`tests/cases/stolen-keyboard`.

## Cost
A confined shell has no job control in a pipeline, beside a script's background command, or where `hidepid` hides processes. The relay lists `/proc` for each command that such a shell starts.
