# A replay could begin before a dying runner's bodies were killed

## How it showed
With a runner held between the closing of its sockets and its exit, the old body computed beside its replay.

## Cause
The daemon forgot a runner when its socket closed, and started another. Home took that one's welcome to mean that the old bodies were dead, but the kernel kills them only at the end of the exit.

## Fix
The daemon starts no successor until the runner has exited, or its lease has surely run out.

## Test
`tests/cases/replay-beside-dying-runner`.

## Cost
None.
