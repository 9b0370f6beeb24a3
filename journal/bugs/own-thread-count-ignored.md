# Under `--cpus`, a script's own `OMP_NUM_THREADS` does not reach NumPy

Found by a model following other testers' leads.

**Cause, by reading.** `roam run --cpus` sets `OPENBLAS_NUM_THREADS=1`, which OpenBLAS prefers. Leaving it out would let joblib set it to the count of CPUs.

**Open,** and no fix has been tried. `tests/cases/own-thread-count-ignored` shows it.
