# Under a small `--cpus`, binding to the CPU that `sched_getcpu` names can fail

Found by a model following other testers' leads.

**Cause, by reading.** `answer_affinity` refuses a set without a shown CPU, and `getcpu` names home's real one.

**Open,** and no fix has been tried. `tests/cases/own-cpu-refused` shows it.
