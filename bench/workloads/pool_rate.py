#!/usr/bin/python3
"""pool_rate.py pool|executor|joblib WORKERS TASKS MILLISECONDS HOSTS: prints the tasks done in a second.

A task only sleeps, so that a few cores can stand for many. The workers are first spread over so many hosts of a lab.
"""

import concurrent.futures
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable

Item = tuple[int, float]
Result = tuple[int, int]


def task(item: Item) -> Result:
    number, seconds = item
    if seconds:
        time.sleep(seconds)
    return number * number, os.getpid()


def measure(run: Callable[[list[Item]], Iterable[Result]]) -> None:
    workers, tasks, milliseconds, hosts = map(int, sys.argv[2:])
    pids: set[int] = set()
    while len(pids) < workers:
        pids |= {pid for _, pid in run([(0, 0.1)] * workers)}
    for index, pid in enumerate(pids if hosts else ()):
        subprocess.run(["roam", "move", str(pid), f"n{1 + index % hosts}"], check=True, stdout=subprocess.DEVNULL)
    list(run([(0, 0.1)] * workers))
    start = time.monotonic()
    squares = sorted(square for square, _ in run([(number, milliseconds / 1000) for number in range(tasks)]))
    rate = tasks / (time.monotonic() - start)
    if squares != [number * number for number in range(tasks)]:
        sys.exit("the results are wrong")
    print(rate)


def main() -> None:
    kind, workers = sys.argv[1], int(sys.argv[2])
    if kind == "pool":
        with multiprocessing.Pool(workers) as pool:
            measure(lambda items: pool.imap_unordered(task, items))
    elif kind == "executor":
        with concurrent.futures.ProcessPoolExecutor(workers) as executor:
            measure(lambda items: executor.map(task, items))
    else:
        import joblib  # type: ignore

        with joblib.Parallel(workers, batch_size=1) as parallel:
            measure(lambda items: parallel(joblib.delayed(task)(item) for item in items))


if __name__ == "__main__":
    main()
