#!/usr/bin/python3
"""Four joblib workers sample one array, which joblib maps into each, and fill another that is mapped for writing."""
import zlib

import joblib
import numpy

WORKERS, TASKS, ROUNDS, SAMPLES = 4, 64, 100, 100_000


def sample(table, means, task):
    random = numpy.random.default_rng(task)
    for turn in range(ROUNDS):
        means[task, turn] = numpy.sqrt(table[random.integers(0, table.size, SAMPLES)]).mean()


table = numpy.random.default_rng(0).random(50 << 17)
means = numpy.memmap("means", dtype=float, mode="w+", shape=(TASKS, ROUNDS))
joblib.Parallel(n_jobs=WORKERS)(joblib.delayed(sample)(table, means, task) for task in range(TASKS))
print(zlib.crc32(means), means.min())
