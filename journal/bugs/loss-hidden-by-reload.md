# A reload on a full disk hides the losses of a running job

Found by a model trying to break the fix. Still open.

## How it showed
A job began on a full disk and lost a process, and the daemon was reloaded. Room was made and the job ended. `roam jobs` counted 1 lost, but `roam events --lost` was empty until another reload.

## Cause
The keeper writes the loss to its file when there is room, but a daemon reads losses from the files only as it starts, and is not told of them again.

## Test
`tests/cases/loss-hidden-by-reload`, which is expected to fail. It passes with `CONTROL=1`.
