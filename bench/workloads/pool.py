#!/usr/bin/python3
"""A multiprocessing.Pool of AT_ONCE workers gets through TASKS numpy tasks: SEED TASKS STEPS MB AT_ONCE."""
import multiprocessing
import os
import resource
import sys
import zlib

import numpy

BATCH = 1000
seed, tasks, steps, megabytes, workers = map(int, sys.argv[1:])
part, parts = int(os.getenv("PART", "0")), int(os.getenv("PARTS", "1"))


def simulate(index):
    random = numpy.random.default_rng([seed, index])
    table = random.integers(0, 2**64, size=megabytes << 17, dtype=numpy.uint64)
    flights = numpy.empty((100, BATCH))
    total = 0.0
    for _ in range(steps // BATCH):
        positions = table[random.integers(0, table.size, size=BATCH)] * 2.0**-64
        random.standard_exponential(out=flights)
        flights += positions
        total += float(numpy.sqrt(flights, out=flights).sum())
    return f"{index} {total.hex()} {zlib.crc32(table):08x}"


# The pool keeps two descriptors for each worker, and the usual limit is 1,024.
_, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))

with multiprocessing.Pool(workers) as pool, open("results", "a", buffering=1) as results:
    for line in pool.imap_unordered(simulate, range(part, tasks, parts)):
        print(line, file=results)
