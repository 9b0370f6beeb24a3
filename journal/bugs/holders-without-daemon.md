# A replay gave up while the holders of its image had no daemons

Found by a model testing routine operations.

## How it showed
Under `--recover` the daemons of both holders were stopped, and the process's host crashed. It ended 54 s later, though both runners still had the image.

## Cause
A holder counted as in reach while the job's link to it lived, and that outlives the daemon. A fetch needs a new connection, which only the daemon accepts.
Each failed fetch counted against the node of the replay, and home's seventh was final.

## Fix
A runner that cannot get through to a holder says so. Home does not count that as the node's trouble, and tries again for the 70 minutes that it waits for a silent holder. The user is told after 20 s.
Fetching over the job's link would need no wait, but a new kind of transfer. That was not tried.

## Test
`tests/cases/holders-without-daemon`.

## Cost
The replay waits until a holder has a daemon again, and up to 8 s more. By then home is the first node that it asks.
