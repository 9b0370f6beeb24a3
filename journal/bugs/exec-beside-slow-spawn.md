# A large guest is killed for an exec beside a slow spawn

Found by a model that was trying to break [the fix of an exec beside a spawn](needless-return-kills.md).

## How it showed
A guest of 500 MB, whose home has 300 MB, execs while another thread's `vfork` child sleeps for 5 s. It ends with status 158, as at 8b984cf8.

## Cause
The exec waits only for `SPAWN_PATIENCE_NS`, and then needs a return home.

## Fix
If the process could never fit there, home says so, as for [a large call](big-call-small-home.md). The exec then waits for another minute. It cannot wait for ever, since the child may be waiting for that exec.
After that the process ends like any that needs a home which is too small (`needed-home-too-small`).

## Test
`tests/cases/exec-beside-slow-spawn`.

## Cost
None for a process that fits.
