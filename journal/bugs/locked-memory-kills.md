# Locked memory above its limit cannot come home

Found by a model testing the core.

## How it showed
A process that has locked memory is lost with no fault if, on a host, it lowers RLIMIT_MEMLOCK below that, or grows it past the
limit by mremap, which natively is refused. Home cannot lock it again, so at its next call that needs home it hangs for 20 s
and ends by SIGPWR.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both. The form with `mremap` was granted, and then stood still, in 3 runs of 3 by hand.

## Cause
The return fails with "mlock2: Operation not permitted": `advise` (`image/src/memory.rs`) locks the pages again under the present limit. By reading: `Limits` does not carry `RLIMIT_MEMLOCK` to a body, and `FormerLimits` does not lift it for a return.

## State
Open. `tests/cases/locked-memory-kills` shows it, and is expected to fail.
