# The stop timer undoes a futex requeue

**Found by** a model trying to break the fix that gave every body a stop timer.

**How it showed.** A guest's thread was requeued to a second futex. A wake there, some seconds later, found nobody, though there had been
no move and no fault. Six Python threads that had queued for a lock for 9 s got it in reverse order. Both are right without roam, and
were right before that fix.

**Cause.** Putting the timer off parks a thread, which may be in a futex wait, and a needless expiry stops all threads. Each wait is then
made again from the thread's registers, which name the first futex, and loses its place in the queue.

**Fix.** That change was undone, and `tests/cases/stop-timer-undoes-requeue` passes. Bodies under `--recover` have always had the timer, so they still have this bug.

`tests/cases/recovery-undoes-requeue` shows what is still open: under `--recover` the wake-up finds nobody.
