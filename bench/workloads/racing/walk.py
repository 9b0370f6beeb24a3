"""Random walks in four threads, which race for the interpreter's lock: SEED."""

import random
import sys
from concurrent.futures import ThreadPoolExecutor


def walk(seed: int) -> float:
    draw, x = random.Random(seed).random, 0.0
    for _ in range(1_000_000):
        x += draw() - 0.5
    return x


first = 1000 * int(sys.argv[1])
with ThreadPoolExecutor(4) as pool:
    print(sys.argv[1], sum(pool.map(walk, range(first, first + 200))))
