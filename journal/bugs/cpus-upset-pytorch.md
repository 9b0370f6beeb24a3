# The thread counts that `--cpus` sets upset PyTorch and Numba

Found by a model testing the researcher's commands, at 1505b09d.

## How it shows
- Under `roam run --cpus 8`, a Python that sums one tensor prints 68 lines on its error output: two warnings of "Invalid MKL_NUM_THREADS variable value",
  each with a backtrace. The result is right. Without `--cpus` it prints nothing. This was conda-forge's `pytorch-cpu`, in 3 of 3 runs.
- `import numba; numba.set_num_threads(2)` ends with "ValueError: The number of threads must be between 1 and 1", in 3 of 3 runs.
  It works if the user sets `NUMBA_NUM_THREADS=8`.

They break B13 and U2.

## Cause
The first came with [an earlier fix](own-thread-count-ignored.md): `cli/src/cpus.rs` sets `MKL_NUM_THREADS=0`. PyTorch parses that itself, and wants a positive number.
For Numba the variable is not only a default, but the most that a program may ask for.

## Fix
`MKL_NUM_THREADS` is left unset, and MKL follows `OMP_NUM_THREADS` by itself. An empty value was rejected, since PyTorch parses that too.
The cost: joblib then gives each worker its share of the CPUs as MKL's threads, which is more than one in a pool that is narrower than `--cpus` (`tests/cases/narrow-pool-mkl-threads`, which is expected to fail). Numba is as it was.

## Test
`tests/cases/cpus-upset-pytorch`. It makes PyTorch's check of the variables, or asks the real one if `TORCH` names a Python.
Numba is not among the tests' packages, so it has a line in `tests/cases/unshown.txt`.
