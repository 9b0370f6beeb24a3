# At home, the child of a parent that is killed in its fork starts late

**Open.**

## How it shows
Such a child ran one to two seconds late. Its results are right.

## Cause
Linux does not report a birth whose parent is dying. The keeper finds the child among its stopped tracees, at a look once a second, and adopts it if it was there at the look before (`home/src/process/life/strays.rs`).

## Why it is not mended
No fix has been written. The wait tells such a child from one whose birth is yet to be read. To look sooner, the keeper has to park the child's new parent, which it would then do to every parent that is slow to report.

## Test
`tests/cases/orphan-starts-late`, which is expected to fail.
