# Root's confined job died of SIGXFSZ under `ulimit -f`

Found by a model trying to break [the fix for root's secrets](confined-root-uncovers.md).

## How it showed
Under `ulimit -f 10`, root's `roam run --confine .` died before its command began.

## Cause
The job's own process copies what is public under `/etc`, within the job's limits. So it does with a deleted input.

## Fix
A public file that is over the limit is mounted read-only in place of its copy. A deleted input cannot be mounted, so that job is refused with the reason.

## Test
`tests/cases/confined-root-size-limit`.

## Cost
A mount for each such file. The job sees later writes to it, even if it has been made private meanwhile.

## What was rejected
Raising the limit for the copy needs `CAP_SYS_RESOURCE`, since `ulimit` sets the hard limit too.
