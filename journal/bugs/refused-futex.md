# A long futex wait that Linux refuses was carried out

## How it showed
Away, `FUTEX_WAIT` with `FUTEX_CLOCK_REALTIME` slept if its timeout was over a second. Natively it fails with ENOSYS.

## Cause
The runner took that flag off [a wait that it ends itself](unwoken-futex.md).

## Fix
The flag stays. It does nothing to a valid wait that has no timeout.

## Test
`tests/programs/regressions/refused-futex.c`.

## Cost
None.
