# A second pool does not start in step

**Found by** a model trying to break the fix.

**How it showed.** Beside a small pool that had renewed a worker, the first of twelve new workers was ready after 7 to 19% of the last one's time. Alone, or after that pool had closed, it was over 80%.

**Cause.** `pools::join` takes every new worker for a replacement while any `Renewed` one with its parent and program lives.

**Open.** `tests/cases/second-pool-out-of-step` shows it.
