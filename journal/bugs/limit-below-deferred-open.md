# A lowered hard limit on descriptors can end a guest

**Found by** a model reading the code.

**Cause.** The host has handed out a number that the deputy may no longer have.

**Open.** `tests/cases/limit-below-deferred-open` shows it. [Every way to install a descriptor checks that limit](../cause-opens-seen-from-outside.md#what-remains-and-why).
