# One large simulation was held for ever on an idle home

## How it showed
A Python script ran one simulation that needed 96% of home's memory. It was held, and never ended.

## Cause
Only a job's single worker may use home's last memory. The script had computed for long enough to count as a second, although it was only waiting for its child.

## Fix
A worker that is asleep and has children is not counted (`Process::has_begun`). Nor does any sleeper keep a process that has been let into the last memory from going on (`holds::is_alone`).

## Test
`tests/cases/last-memory-hang`.

## Cost
None.

## Attacks
A parent that had 780 MB of a home of 1 GB, and a busy child, ran numpy scripts that allocate 1 GB. Each ended in under a second.
