# A stall of a host's `/etc/roam` cost its guests their lives

## How it showed
Every guest on a host was declared lost when `/etc/roam` there stalled for 12 s.

## Cause
Each link looks for revocations four times a second. Only the daemon did that on another thread.

## Fix
Runners and keepers do the same, with `Identity::read_files_in_background`.

## Test
`tests/cases/hung-identity`.

## Cost
A change of thread four times a second.

## Attacks
The same stall at home is [mended too](hung-identity-at-home.md).
