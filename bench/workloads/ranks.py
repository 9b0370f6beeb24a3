#!/usr/bin/python3
"""For mpirun: each rank samples, and all add up their counts after every round. The first prints the total."""
import numpy
from mpi4py import MPI

ROUNDS, SAMPLES = 3000, 200_000

world = MPI.COMM_WORLD
random, total = numpy.random.default_rng(world.rank), 0
for _ in range(ROUNDS):
    total += world.allreduce(int((random.standard_exponential(SAMPLES) > 1).sum()))
if world.rank == 0:
    print(total)
