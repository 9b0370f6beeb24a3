#!/usr/bin/python3
"""`scipy_point.py SEED INDEX STEPS MB` is one run of a script that begins by importing numpy and scipy."""
import sys

import numpy
from scipy import integrate, stats

BATCH = 1000
seed, index, steps, megabytes = map(int, sys.argv[1:])
random = numpy.random.default_rng([seed, index])
table = random.random(megabytes << 17)
total = 0.0
for _ in range(steps // BATCH):
    flights = random.standard_exponential((100, BATCH)) + table[random.integers(0, table.size, size=BATCH)]
    total += float(integrate.trapezoid(numpy.sqrt(flights)).sum())
with open("results", "a") as results:
    results.write(f"{index} {total.hex()} {float(stats.skew(table[:BATCH])).hex()}\n")
