# Under `--cpus`, a script's own `OMP_NUM_THREADS` does not reach NumPy

Found by a model following other testers' leads.

**Cause.** `roam run --cpus` set `OPENBLAS_NUM_THREADS=1`, which OpenBLAS prefers. Leaving it out would let joblib set it to the count of CPUs.

**Fix.** It is set to 0. joblib leaves that alone, and OpenBLAS goes on to `OMP_NUM_THREADS`. Hiding the variable at an exec was not built, since a script can also set `os.environ` before its imports.

**Test.** `tests/cases/own-thread-count-ignored`. The test of joblib's workers now asks OpenBLAS for its threads, where it read the variable.

**What is left.** MKL, BLIS and NumExpr still get a number. We know of no value that all their readers take for none.
