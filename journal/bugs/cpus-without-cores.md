# The CPUs that `--cpus` adds are in no core, so `lscpu` and a recent GNU parallel miss them

Found by a model testing the operator's tools.

**Cause, by reading.** `--cpus` replaces the lists of CPUs, but not their topology under `/sys`.

**Open,** and no fix has been tried. `tests/cases/cpus-without-cores` shows it.
