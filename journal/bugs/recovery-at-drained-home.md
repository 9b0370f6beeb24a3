# A drained home refused its own replays

## How it showed
With its only host lost, a process of a drained home ended by SIGPWR.

## Cause
Home's ledger treated its own job as a guest.

## Fix
A drain keeps out only the jobs of other homes. For the same reason, a replay at home is no longer put on the disk when a person has been at the keyboard for 40 s.

## Test
`tests/cases/recovery-at-drained-home`, and `crates/sched/tests/own_jobs.rs`.

## Cost
None.

## Attacks
A second reader only read the fix, and found nothing.
