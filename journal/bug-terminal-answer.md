# A confined job can have the terminal emulator type into the shell

## How it showed
A job wrote `ESC [ 6 n` and ended. The emulator's answer became the start of the user's next command. Some answers repeat text of the job's choosing.
A job can also leave modes behind that change what is typed later.

## Cause
The relay passes output and modes on unchanged, as `ssh` does.

## Not fixed
These ways were rejected, on paper:

| way | why not |
|---|---|
| throw away the input at the job's end | the answer can come later |
| take questions out of the output | programs such as editors wait for the answers, and each emulator has questions of its own |
| restore the modes at the end | `roam run --confine . stty ...` would have no effect |

## Test
`tests/cases/terminal-answer`, which is expected to fail.
