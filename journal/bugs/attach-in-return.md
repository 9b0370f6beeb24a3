# Pages on their way home landed in a System V segment

## How it showed
A process freed memory and attached a segment while it was being copied home. The segment got the same addresses, and was overwritten for all who shared it.

## Cause
A pre-copy lands in the deputy, so calls that change its mappings have to wait. The list of those was written by hand, and lacked `shmat` and `shmdt`.

## Fix
`table::changes_mappings` derives the list from the duties in the call table. The pre-copy and the link threads both use it.

## Test
`tests/cases/attach-in-return`.

## Cost
`shmat` and `shmdt` wait for the end of a return, as `mmap` does.

## Attacks
The change was only read, with no finding.
