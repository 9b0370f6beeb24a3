# A confined job can ask the terminal emulator a question through a pipe

**Looked at again:** see [cause-relayed-terminal](../cause-relayed-terminal.md).

**Open.**

## How it shows
In `roam run --confine . ./job | tee log`, `tee` shows the job's output unfiltered, and the emulator's answer is typed into the shell.

## Why no fix is possible
`tee` is outside the job, and writes what it reads to the user's terminal. roam could act in only three places:

| where | why not |
|---|---|
| on the bytes in the pipe | the same bytes are the job's result. `log` would be changed, and so would the answer of `| sha256sum`, which has the same descriptors as `tee` |
| between `tee` and the terminal | the shell has given `tee` the terminal, and it is not roam's process |
| on the answer | it can come at any time after the job has ended, as after a later `cat log`, and looks like keys |

`roam run --confine . sh -c './job | tee log'` is safe, and so is `| cat -v`.

## Test
`tests/cases/piped-question`, which is expected to fail.
