#!/usr/bin/python3
"""Monte Carlo tasks with numpy, under the kind of pool that the argument names. The workers also share a counter."""
import concurrent.futures
import multiprocessing
import sys

import numpy

TASKS = 40
finished = multiprocessing.Value("i", 0)


def simulate(seed):
    random = numpy.random.default_rng(seed)
    total = sum(float(numpy.sqrt(random.standard_exponential(100_000)).sum()) for _ in range(40))
    with finished.get_lock():
        finished.value += 1
    return total.hex()


pools = {"multiprocessing": multiprocessing.Pool, "futures": concurrent.futures.ProcessPoolExecutor}
with pools[sys.argv[1]](4) as pool:
    print(*pool.map(simulate, range(TASKS)), finished.value)
