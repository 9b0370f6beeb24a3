"""closed-in-write.py WORKERS [NODE]: each worker begins a write of 12 MB to a pipe, and another of its threads then closes the
descriptor. Their parent moves them to NODE, if that is given, and reads. Prints how many of the writes came up short."""

import os
import select
import subprocess
import sys
import threading

LEN = 12 << 20
(ordered, order), (told, tell) = os.pipe(), os.pipe()


def close_when_ordered(descriptor):
    os.read(ordered, 1)
    os.close(descriptor)
    os.write(tell, b".")


def start():
    reading, writing = os.pipe()
    pid = os.fork()
    if pid == 0:
        threading.Thread(target=close_when_ordered, args=[writing]).start()
        os.write(writing, bytes(LEN))
        os._exit(0)
    os.close(writing)
    select.select([reading], [], [])
    return pid, open(reading, "rb")


workers = [start() for _ in range(int(sys.argv[1]))]
for _ in workers:
    os.write(order, b".")
    os.read(told, 1)
for pid, _ in workers if sys.argv[2:] else []:
    subprocess.run(["roam", "move", str(pid), sys.argv[2]], stdout=sys.stderr)
print(sum(len(pipe.read()) != LEN for _, pipe in workers))
