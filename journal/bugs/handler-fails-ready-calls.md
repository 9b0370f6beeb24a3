# A handler fails a guest's writes to a terminal

Found by a model trying to break [the fix for overtaken waits](signal-slips-before-poll.md), which brought it.

**How it showed.** Under a timer whose handler lacks `SA_RESTART`, 211 of 289 signals failed a write to a terminal with EINTR, so `printf` lost lines. Natively 1 of 90 did. A `poll` of no time failed likewise.

**Cause.** An overtaken call is made as if the signal were pending. Linux looks for one before it tries a terminal's write, and after a `poll` has found nothing. Away, most of a short call's time is its trip.

**Fix.** Outputs and waits of no time are made afresh after the handler, as they were.

**Test.** `tests/cases/handler-fails-ready-calls`.
