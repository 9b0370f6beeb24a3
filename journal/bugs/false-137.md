# A job that ended on a full disk was later listed as killed

## How it showed
After the daemon's next start, jobs that had ended with 0 while the disk was full had the status 137. So had a job whose keeper could not be started.

## Cause
A job's file without an end is taken to mean that the job died with its keeper or its home, but the end could also fail to be written.

## Fix
Room for the end is reserved when the file is made, and no other entry is written unless that room remains behind it. Where the end still cannot be written, as on a file system that reserves nothing, the daemon
changes the file's mode, which needs no room. The status is then null, `roam jobs` says "unknown", and `roam wait` exits 125. A job that fails to start always gets its 125 written.

## Test
`tests/cases/false-137`.

## Cost
A running job takes up to 64 KiB more of the disk. `status` can be null for a job that has ended.

## What is left
The end of a job that ran for less than a minute is not synced, so a power cut in the next half minute [makes it unknown](power-cut-status.md). So does a disk that hangs until the machine restarts, [for a longer job too](long-job-status.md).

## Attacks
A second reader only read it, including what `roam wait` and `roam jobs` do with an unknown status.
