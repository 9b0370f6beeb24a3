# A library that is rewritten on a server shows old bytes for 250 ms

**Found by** a model reading the code.

**Cause.** [Libraries are looked at less often than data](../cause-changes-without-events.md#other-clients), and a reply waits only a second for a server's word.

**Open.** `tests/cases/library-changed-on-server` shows it.
