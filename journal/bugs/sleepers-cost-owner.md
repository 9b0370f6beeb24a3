# A guest with 2,000 sleeping threads costs its host's owner an eighth of a core

Found by a model checking the promises.

**Cause, by reading.** Probably `Meter::report`, which reads every thread's state at each report.

**Open,** and no fix has been tried. `tests/cases/sleepers-cost-owner` shows it.
