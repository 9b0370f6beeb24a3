# A hung disk under /etc/roam let no job begin

Found by reading ([journal](../daemon-limits.md)).

## How it showed
With that folder on a server that had stopped, `roam run true` stood still. A host with the same fault took no guests.

## Cause
Each keeper and runner read the certificate, the key and the charter as it started, although its daemon held them.

## Fix
The daemon hands them over in a file in memory, which the new process reads and closes first of all. The environment was not used, since it has a limit of 128 kB and stays readable to root for the process's life.
Later changes are still looked for on other threads.

## Test
`tests/cases/hung-identity-at-start` and `hung-identity-spreads`.

## Cost
A job has the identity of the running daemon, also if the files have been replaced by hand and the daemon has not been reloaded. A node whose charter is damaged still reads the folder.
