# A handler cuts a guest's reads of a device short

Found by a model trying to break the fix of [handler-fails-ready-calls](handler-fails-ready-calls.md), which leaves it.

**How it showed.** Under a timer whose handler lacks `SA_RESTART`, a guest read 16 KB at a time between spells of computing. The table has the calls that came up short or failed, in one run of 50 ticks.

| call | natively | 1505b09d | 93e5b235 |
|---|---|---|---|
| read of `/dev/zero` | under 2 | 2 | 24 |
| read of `/dev/urandom` | 5 | 2 | 22 |
| `connect` over loopback | under 2 | 3 | 9 |

The case passes with `SA_RESTART`.

**Cause.** An overtaken read is made as if the signal were pending. These devices never wait, but look for a signal after each page.

**Fix.** A read that needs no writer, as of these devices or of a file, is made afresh after the handler, as it was at 1505b09d.

**Test.** `tests/programs/regressions/handler-cuts-device-read.c`.

**What is left.** An overtaken `connect` still ends with EINTR where it would wait, as it natively does for a peer that is a trip away.
