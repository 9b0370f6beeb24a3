# A hung server behind `read_only` stops revocations and the daemon

Found by a model testing the operator's tools, at 93e5b235. It breaks S20, E2 and M16.

## How it shows
The settings have `read_only = ["/nfs/software"]`, as in their own example, and that server hangs. `roam revoke` and `roam doctor` wait without a word. A daemon that starts does not come up, so the node is down and no job begins there. The running daemon is not harmed.

## Cause
`Settings::check_trust` resolves each folder of `read_only` and `confine`, to refuse a file or `/`. Every reader of the settings does that, with no limit on the time.

## Fix
The folders are resolved on other threads, all at once. One that has not answered in 2 s passes, like one that is yet to be mounted. The doctor names such a folder of `confine`.
While a server hangs, each reading of the settings costs those 2 s and leaves a thread waiting. Confined jobs still wait for the server.

## Test
`tests/cases/hung-folder-stops-node`, which fails without the fix.
