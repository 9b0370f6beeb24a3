# A guest's waiting read loses its bytes if another thread's `brk` takes its buffer away

Found by a model that was mending its kind of bug; [buffer-changed-in-read](buffer-changed-in-read.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/buffer-lost-to-brk` shows it.
