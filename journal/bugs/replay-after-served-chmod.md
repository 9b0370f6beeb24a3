# A replay cannot fetch a served file that has become unreadable

Left by [the fix for local files](../cause-replay-after-chmod.md), which says why.

**Open.** `tests/cases/replay-after-served-chmod` shows it.
