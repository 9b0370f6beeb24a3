# Children that nobody waited for counted in `RUSAGE_CHILDREN`

## How it showed
With SIGCHLD ignored, a parent's `RUSAGE_CHILDREN` had the time that its children had used away. Natively it has nothing.

## Cause
Any child that was no longer a zombie counted as waited for.

## Fix
A child that is gone at once, and whose parent ignores SIGCHLD or has set `SA_NOCLDWAIT`, counts for nobody. `/proc` does not show that flag, so the job's filter now stops `rt_sigaction` when it sets the action for SIGCHLD.

## Test
`tests/programs/regressions/unwaited-cpu-time.c`, and `tests/programs/time/cpu_accounts.c` for the flag.

## Cost
A stop at each such call, which a shell makes about once for each command.

## Attacks
A second reader changed the action for SIGCHLD around 300 deaths, at home, with `--on`, `--shuffle` and `--recover`. No signal was lost, and none came late.
