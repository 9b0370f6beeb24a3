#!/usr/bin/python3
"""Single-threaded Python: imports, floating point, files, a database, a subprocess and a signal."""
import hashlib
import json
import math
import os
import random
import signal
import socket
import sqlite3
import subprocess
import tempfile
import zlib

random.seed(7)
samples = [random.gauss(0, 1) for _ in range(600_000)]
print(socket.gethostname(), math.fsum(x * x for x in samples).hex())

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    with open("samples", "wb") as file:
        file.write(zlib.compress(json.dumps(samples[:50_000]).encode()))
    with open("samples", "rb") as file:
        print(hashlib.sha256(file.read()).hexdigest())
    with sqlite3.connect("results.db") as database:
        database.execute("create table samples (x real)")
        database.executemany("insert into samples values (?)", ((x,) for x in samples[:5000]))
    print(database.execute("select count(*), max(x) from samples").fetchone())
    print(subprocess.run(["ls"], capture_output=True, check=True).stdout)


def interrupt(_signal, _frame):
    raise TimeoutError


signal.signal(signal.SIGALRM, interrupt)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    while True:
        pass
except TimeoutError:
    print("interrupted")
