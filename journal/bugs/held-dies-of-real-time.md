# A held newborn dies of a real-time signal

Found by a model trying to break the fix.

## How it showed
Children are held beside busy siblings. The first call of each blocks or handles SIGRTMIN, and their parent sends that half a second after the fork. All die of it.

It failed 3 runs of 3, as on b1890f55. Nobody dies under `--on home`, or with SIGTERM.

## Cause
By reading: `can_wait` in `stops/catching_up.rs` leaves out real-time signals, so they give no turn to catch up.

## State
Open. `tests/cases/held-dies-of-real-time` shows it, and is expected to fail.
