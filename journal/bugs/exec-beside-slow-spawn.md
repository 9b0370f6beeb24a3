# A large guest is killed for an exec beside a slow spawn

Found by a model that was trying to break [the fix of an exec beside a spawn](needless-return-kills.md).

## How it showed
A guest of 500 MB, whose home has 300 MB, execs while another thread's `vfork` child sleeps for 5 s. It ends with status 158, as at 8b984cf8.

## Cause
The exec waits only for `SPAWN_PATIENCE_NS`, and then needs a return home.

## State
Open. `tests/cases/exec-beside-slow-spawn` shows it, and is expected to fail.
