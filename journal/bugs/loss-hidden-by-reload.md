# A reload on a full disk hides the losses of a running job

Found by a model trying to break the fix.

## How it showed
A job began on a full disk and lost a process, and the daemon was reloaded. Room was made and the job ended. `roam jobs` counted 1 lost, but `roam events --lost` was empty until another reload.

## Cause
The keeper writes the loss to its file when there is room, but a daemon reads losses from the files only as it starts, and is not told of them again.

## Fix
The keeper remembers each loss that the disk did not take at the first try, and tells every new daemon of those. The daemon lists them, but does not log or count them again.

## Test
`tests/cases/loss-hidden-by-reload`.

## Cost
The keeper's memory for those losses, within the file's limit of 8 MB of text.

## What was rejected
Reading the file again at the job's end would leave the list short while the job runs. Forgetting a late loss once it is written would miss one that is written between a daemon's reading and the keeper's return.
