# A stalled disk at home could stop a whole job

## How it showed
It was found by reading.

## Cause
The keeper holds the files that its hosts have copies of, so its close can be the last, and then has to free the file's blocks. It did that on the tracing thread, or under the
file cache's lock, which the link threads need. The file cache also looked names up under that lock, which can read the disk.

## Fix
A held file that has been deleted is closed on the disk's thread (`HeldFile` in `os/src/disk.rs`). Names are looked up with `RESOLVE_CACHED`, and a path that is not in the kernel's memory gets no lease this time.

## Test
None fails without the fix. Two cases with a frozen ext4 were tried, but on Linux 7.3 that holds up neither a lookup nor the last close of a deleted file. It would take a block device that hangs.

## Cost
A `statx` for each such close.
