# A parent that is away sees lost children late if its home is overloaded

**Mended:** see [the cause](../cause-lost-children-wait.md).

**Mostly mended:** see [guest-signals](../guest-signals.md#a-parent-that-reaps-on-an-overloaded-home). What follows is from before that.

**Open.** It is what the fix of [starved-keeper](starved-keeper.md#what-remains) has left, and that file has the details.

## How it shows
Beside 200 programs at home, such a parent takes 13 s or more to see 160 lost children. `make check-promises` fails for this on six cores.

## Cause
Each wait is several round trips, and the parent's deputy waits for a core in each.

## Why it is not mended
Bringing such a parent home at once is the likeliest cure. It has not been tried, for lack of time.

## Test
`tests/cases/slow-reaper`. It was expected to fail until ab1195a1, which took its mark off.
