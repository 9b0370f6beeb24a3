# Two hosts with slow links delay a third's large calls

**Open.**

## How it shows
Two processes on hosts with links of 10 Mbit/s each write 64 MB at a time. Writes of 3 MB by a sibling on a fast host wait for them, for up to a minute each.

## Cause
Large calls [take turns in a budget](bug-big-reads.md). A slow one moves to a spare budget, but there is only one, so the second slow call keeps the usual budget.

## Why it is not mended
A spare budget for each host would let a job with many slow hosts fill home's memory again, which kills it. A cure has to send a call's data in pieces straight into its deputy.

## Test
`tests/cases/two-slow-neighbours`, which is expected to fail.
