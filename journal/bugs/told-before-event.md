# A guest misses a change whose call has not returned yet

**Found by** a model reading the code.

**How it shows.** One process cuts a file of 200 MB. A second sees the new length and tells a guest, whose `stat` gives the old one.

**Cause.** Linux raises the event at the end of the call, after the change can be seen.

**Open.** `tests/cases/told-before-event` shows it. Until the event, only the thing itself shows the change, and home does not know which leased thing the guest will look at. So an exact home looks at all of them before each batch, some 1,700 names for one Python program, or leases nothing.
The second [was measured](old-bytes-in-cut.md). The first was not built.
