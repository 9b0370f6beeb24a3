# A confined job can still have the terminal emulator answer into the shell

**Open.**

## How it shows
A question reaches the emulator through `| tee`, on a terminal that is not UTF-8, or when Ctrl-C cuts a harmless sequence short. The answer is typed into the shell.

## Cause
In these cases the emulator does not read the job's output as [the relay's filter](bug-terminal-answer.md) does.

## What was tried
That file weighs three fixes for Ctrl-C. None has been built.

## Test
`tests/cases/terminal-answer-left`, which is expected to fail.
