# Two MPI ranks that read each other during their moves hung

## How it showed
Both called `process_vm_readv` while they were being copied to hosts, and neither call returned.

## Cause
Each process's task waited for the end of the other's move, which only the other's task could bring about.

## Fix
Nobody waits for a process that is being pre-copied from home. Its memory is still there, and its move is given up. A task that does wait also stops
once the memory is at home for any other reason.

## Test
`tests/cases/mutual-reach`.

## Cost
None.

## Attacks
Only read, and its case run again. Nothing was found.
