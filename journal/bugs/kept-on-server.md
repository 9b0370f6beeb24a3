# A folder on a file server could not be removed

## How it showed
`rm -r` failed on a hidden file, since the keeper still had a program open that had ended.

## Cause
See [deleted-scratch](deleted-scratch.md).

## Fix
The same. On NFS, a file that a log of `--recover` needs still keeps its hidden name until the next image or the end of that process.

## Test
`tests/cases/kept-on-server`.

## Cost
None.

## Attacks
See [deleted-scratch](deleted-scratch.md).
