# Guests were not put on the disk of a host whose cache is on tmpfs

## How it showed
On such a host, a guest that had nowhere to go was killed when the owner's memory grew, however slowly.

## Cause
A guest's memory was written only to the cache's file system. That frees nothing if it is a tmpfs, so paging was refused.

## Fix
The memory then goes to `pages` in the `state` folder, which has to outlast a restart and so is on a disk (`Folder::for_pages` in `host/src/transfer/files.rs`).
As in the cache, the files have no name, only root can enter the folder, and a user gets at most half of what is free above the owner's reserve.

## Test
`tests/cases/cache-in-memory`, which passed 10 times in 10. On cgroup v2, in an emulated machine and with longer time limits, it passed its one run.

## Cost
`RunnerSpec` has another field. On such a host, the `state` folder's disk is used for more than before: also for the later images of `--recover`, which were refused there.

## What is left
A machine that has both folders on tmpfs has no disk for guests.

## Attacks
On such a host, a second reader had a Python guest of 200 MB go to the disk, fork there and come back. Its memory was right, and `pages` was closed to others and showed no names. A full `state` folder was not tried.

The case lost only its mark, and is as strict as before.
