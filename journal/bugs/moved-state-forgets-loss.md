# A job's losses are forgotten after its state folder has been moved

Found by a model testing the operator's tools, at 06973583. It breaks R4 and the promise that losses and timelines outlive any restart, as 1505b09d does.

## How it shows
The state folder is copied to another disk under a running job, `state` is changed, and the daemon is reloaded. The job loses a process, which is listed. After another reload `roam events --lost` lacks it for good. Once the job has ended, `roam trace` has no timeline.

## Cause
The keeper goes on writing to the file in the old folder. The daemon adds the losses that it knows to the copy only at the job's end, and a keeper repeats to a new daemon only those that its disk has refused.

## Fix
None yet. One to try: have the keeper tell each new daemon of all its losses.

## Test
`tests/cases/moved-state-forgets-loss`, expected to fail.
