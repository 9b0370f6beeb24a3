# Under `--cpus`, a script's own `OMP_NUM_THREADS` does not reach NumPy

Found by a model following other testers' leads.

**Cause.** `roam run --cpus` set `OPENBLAS_NUM_THREADS=1`, which OpenBLAS prefers. Leaving it out would let joblib set it to the count of CPUs.

**Fix.** It is set to 0. joblib leaves that alone, and OpenBLAS goes on to `OMP_NUM_THREADS`. Hiding the variable at an exec was not built, since a script can also set `os.environ` before its imports.

**Test.** `tests/cases/own-thread-count-ignored`. The test of joblib's workers now asks OpenBLAS for its threads, where it read the variable.

**MKL and BLIS** were mended later. With `OMP_NUM_THREADS=3`, they reported these counts:

| their own variable | 1 | 0 | -1 | empty |
|---|---|---|---|---|
| MKL 2026.3 | 1 | **3** | 1 | 3 |
| BLIS 0.9.0 | 1 | 0 | **3** | 0 |

So BLIS gets -1 (`tests/cases/blis-thread-count-ignored`). MKL got 0 until that [upset PyTorch](cpus-upset-pytorch.md), and now gets nothing.

**What is left.** NumExpr 2.8.4 has no such value, and still gets a number (`tests/cases/numexpr-thread-count-ignored`). Without one, joblib would give each worker its share of all the CPUs.
