# A closed pool leaves its places to the next

Found by a model trying to break the fix for [a second pool](second-pool-out-of-step.md). It is older than that fix.

**How it showed.** A script kept one pool of twelve, closed another and began a third. Its first worker was ready after 3 to 4% of the last one's time. Without the closed pool it was 79%.

**Cause.** `pools::note_end` knows a pool only by parent and program. So the living pool keeps the closed one's places, and the new workers pass for replacements.

**Open.** `tests/cases/third-pool-out-of-step` shows it.
