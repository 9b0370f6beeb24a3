# A guest with 2,000 sleeping threads costs its host's owner an eighth of a core

Found by a model checking the promises.

**Cause.** `Meter::report`, which reads every thread's state at each report.

**Fix.** A process's threads are counted only so often that a report reads 128 on average. Skipping the count while no CPU time is used would not do: a starved thread uses none either.

**Cost.** Home's count of the runnable threads of a guest with 2,000 is up to 4 s old. Its CPU time is as fresh as before.

**Test.** `tests/cases/sleepers-cost-owner`.
