# `lsof` showed an old position for as long as a guest made no call home

**Found by** a model reading the code.

**Cause.** A runner sent positions home only before a call.

**Fix.** It also sends those that have moved four times a second.

**Cost.** Those messages.

**Test.** `tests/cases/old-position-shown`.

**Open.** The position can be 250 ms old, and an outsider's `pidfd_getfd` does not share it (`position-not-shared`). Nothing lets the keeper delay either look, so only [a trip for each read](old-bytes-in-cut.md) is exact, at seven to twenty times the cost.
