# A confined job lost what it wrote in its working folder

## How it showed
Started in `/tmp` or `/var/tmp`, or above one of its folders there, a job wrote and synced its results and ended with 0. The results were gone.

## Cause
A confined job has a `/tmp`, `/var/tmp` and `/dev/shm` of its own, in memory. The only check of the working folder was that its path existed in the new root, and there it did:
as one of those, or as a folder made on the way down to a mount point.

## Fix
Such a job is refused. The folders on the way down are now read-only, as they are elsewhere, so a write to `../result` fails too instead of being lost.

## Test
`tests/cases/confined-in-tmp`, and `security::confinement::a_write_above_a_folder_in_tmp...`.

## Cost
A job confined to `/tmp/a/b` can no longer keep temporary files in `/tmp/a`.

## Attacks
A working folder above the job's is refused, a write to `..` fails, and results under `/var/tmp` are kept. Nothing was found.
