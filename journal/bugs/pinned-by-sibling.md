# Under `--recover`, a file that a guest has unmapped stays open until its next image, so another process cannot lease it, or free its room on a roomy disk

Found by a model that was mending its kind of bug; [kept-input-fills-disk](kept-input-fills-disk.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/pinned-by-sibling` shows it.
