# At home, the child of a parent that is killed in its fork starts late

**Mended** at [its cause](../cause-zombies-through-the-tracer.md). What follows is from before that.

## How it shows
Such a child ran one to two seconds late. Its results are right.

## Cause
Linux does not report a birth whose parent is dying. The keeper finds the child among its stopped tracees, at a look once a second, and adopts it if it was there at the look before (`home/src/process/life/strays.rs`).

## Why it is not mended
The wait tells such a child from one whose birth is yet to be read. In an attempt each death by a signal was followed by a further look, with a wait of 20 ms. The case passed 5 times in 5, with the slowest orphan at 0.04 s.
But on a busy home many ordinary newborns wait that long, and the keeper then parks their parents. And each look walks all tracees, so the killing of a large pool would take quadratic time. Neither was tried under load, and the bug is only a delay, so it was left out.

## Test
`tests/cases/orphan-starts-late`, which is expected to fail.
