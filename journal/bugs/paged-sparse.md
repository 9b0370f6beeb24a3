# A guest with a huge, sparse mapping could not come back from the disk

## How it showed
It was lost by SIGPWR if a mapping had an unused stretch that was larger than the host's memory.

## Cause
The mapping was grown back by one `mremap`, and the kernel refuses a single request for more than the machine has.

## Fix
It grows back in steps of 512 MB.

## Test
`tests/cases/paged-sparse`.

On cgroup v2, in an emulated machine and with longer time limits, it passed its one run.

## Cost
One call for each step.

## Attacks
Only read, and its case run again. Nothing was found.
