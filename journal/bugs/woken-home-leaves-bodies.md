# A home that has woken still says that it may sleep

**Found by** a model trying to break the fix that keeps links through home's suspend.

**How it showed.** Home ran `roam drain --shutdown` and `roam undrain --resume`, as around a suspend, and crashed 15 s later. After four
hours on the host's clock, the frozen body of a job without `--recover` was still there. Before that fix, or without the suspend, it was gone.

**Cause.** `Outages::may_sleep_by` lasts 580 s of the monotonic clock, which stands still in a suspend, and a resume does not clear it.

**Fix.** A resume tells the keepers that home no longer expects to sleep. That alone broke `long-suspend`, since a host that heard it before a new lease gave up at once. So a host takes note only once its lease holds. `tests/cases/woken-home-leaves-bodies` shows it.
