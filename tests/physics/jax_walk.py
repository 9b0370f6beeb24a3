"""A compiled random walk."""

import sys

import jax


def step(number, places):
    return places + jax.numpy.sin(places + jax.random.normal(jax.random.fold_in(key, number), places.shape))


key = jax.random.key(int(sys.argv[1]))
print(float(jax.lax.fori_loop(0, 100_000, step, jax.numpy.zeros(4096)).sum()))
