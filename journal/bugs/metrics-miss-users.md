# The metrics count the waiting work of twelve users only

Found by a model testing the operator's tools. It broke M15.

## How it showed
24 users ran 72 workers on a home with one core. `roam_waiting_processes` was 36. With one user it was 72.

## Cause
`describe_jobs` in `crates/daemon/src/metrics.rs` sums the demands of the gossip report, which `MOST_DEMANDS` in `crates/sched/src/node/jobs.rs` cuts
to twelve. `roam_job_cores` comes from there too.

## Fix
Both metrics are summed over the jobs themselves. They are no longer rounded either. It costs nothing.

## Test
`tests/cases/metrics-miss-users`.
