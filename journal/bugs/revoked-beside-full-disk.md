# A home with a full disk went on making a revoked host's calls

Found by a model testing the real system under faults.

## How it showed
With `/etc/roam` on a full disk, the daemon logged the revocation, and the revoked host went on writing at home, even after there was room again.

## Cause
Keepers and runners learnt of a charter only through its file, and a failed write was never tried again.

## Fix
The daemon sends each charter to its keepers and runners, and to a new one before anything else. It saves again every 5 s until the file has all that it holds. Meanwhile the charter goes into `charter.reserve`, whose blocks were taken
in advance, so that a restart does not undo it (`net/src/register.rs`). `roam revoke` signs in memory, so it too works on a full disk.

A second file in `/run` was rejected: that can be full as well, and does not outlast a reboot.

## Tests
`tests/cases/revoked-beside-full-disk` and `administration::restoring::a_revocation_outlasts_restarts...`.

## Cost
16 kB on each node. On a full file system that copies on write, the reserve may be of no use. A node that restarts there learns the revocation again from the first member that it reaches.
