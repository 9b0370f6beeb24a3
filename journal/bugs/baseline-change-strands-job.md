# A change of `baseline` takes hosts away from running jobs

Found by a model testing the operator's tools, at 06973583. It breaks X4, B12 and P4, as 1505b09d does.

## How it shows
A job starts under `baseline = "x86-64-v3"`. The line is removed, and home is reloaded. The job keeps its CPU, but gets no further host of that level:
- Three processes shared home's core for 48 s beside two idle hosts.
- `roam drain --shutdown` gave up after 59 s on a guest that was too large for its home.
- Under `--recover` the same guest, after a crash, waited "for a larger node than any that is up".

Setting a baseline under a running job only costs refused moves, since the runner checks the job's own CPU.

## Cause
`ask_host` (`daemon/src/grants.rs`) sends the CPU that the daemon now shows to new jobs, not that of the job's `KeeperSpec`. The kinds of CPU that refuse it are also ruled out for all of home's jobs together.

## Fix
None yet. One to try: send the job's CPU, and rule kinds out for each CPU that is shown.

## Test
`tests/cases/baseline-change-strands-job`, expected to fail.
