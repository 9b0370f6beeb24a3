# A second pool does not start in step

**Found by** a model trying to break the fix.

**How it showed.** Beside a small pool that had renewed a worker, the first of twelve new workers was ready after 7 to 19% of the last one's time. Alone, or after that pool had closed, it was over 80%.

**Cause.** `pools::join` took every new worker for a replacement once any with its parent and program had ended.

**Fix.** Places are counted. A worker that ends leaves one place with a survivor, and only a newcomer that finds one is a replacement. Any other makes the pool grow, and then its older workers at home wait too.
Only the end of a worker that was still waiting frees the others. The first worker is now ready after 82%.

**Cost.** Older workers cannot leave home while their pool grows, for up to 25 s.

**Test.** `tests/cases/second-pool-out-of-step`.
