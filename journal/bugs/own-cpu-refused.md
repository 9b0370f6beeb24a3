# Under a small `--cpus`, binding to the CPU that `sched_getcpu` names can fail

Found by a model following other testers' leads.

**Cause.** `answer_affinity` refused a set without a shown CPU, and `getcpu` names home's real one. That answer comes from the vDSO or from `rseq`, so the keeper cannot change it.

**Fix.** Failing a shown CPU, `ShownCpus::set` takes those on which the thread may really run. It costs nothing.

**Test.** `tests/cases/own-cpu-refused`.
