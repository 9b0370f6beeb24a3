# `time()` turned to the next second 20 ms late

## How it showed
Away, it still gave the old second when `clock_gettime` was five ticks into the new one. Natively it is about one tick behind.

## Cause
`time()` reads the coarse clock, of which a host knows only [a lower bound](../clock.md), six ticks behind the fine one.

## Fix
If a second ends between that bound and the fine clock, the call goes home. The reply's stamp ends the doubt as soon as home's second has turned.

## Test
`tests/programs/regressions/lagging-time.c`.

## Cost
A round trip for a `time()` in the first few milliseconds of a second, and a second reading in the last tenth of one.

## What is left
Under `--recover` it took [another fix](lagging-logged-time.md). The `_COARSE` clocks are still lower bounds.

## Attacks
A loop of `time()` never went back or passed the fine clock, away, with moves or under `--recover`.
